package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"

	"example.com/levee/internal/proto/roster"
)

// Webhook returns the secret that signs the events of a district's webhook, or of the network's for no district,
// in the form that Standard Webhooks gives it. A receiver that holds it can derive no other key.
func (a Authority) Webhook(of roster.DistrictID) string {
	secret := a.Present().derive("webhook", 0)
	if !of.None() {
		secret = a.Present().derive("district's webhook", of.Since).derive(of.Name, 0)
	}
	return "whsec_" + base64.StdEncoding.EncodeToString(secret[:])
}

func (a Authority) webhookCipher() cipher.AEAD {
	key := a.Secret.derive("webhook address", 0)
	block, _ := aes.NewCipher(key[:])              // the key has a good length
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and the block is AES
	return aead
}

// SealWebhook hides the webhook's address, which may be a secret, from all but the control center.
func (a Authority) SealWebhook(address string) []byte {
	return a.webhookCipher().Seal(nil, nil, []byte(address), nil)
}

// OpenWebhook undoes SealWebhook.
func (a Authority) OpenWebhook(sealed []byte) (string, error) {
	address, err := a.webhookCipher().Open(nil, nil, sealed, nil)
	return string(address), err
}
