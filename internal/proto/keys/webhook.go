package keys

import "encoding/base64"

// Webhook returns the secret that signs the alarm webhook's events, in the form
// that Standard Webhooks gives it. A receiver that holds it can derive no other key.
func (a Authority) Webhook() string {
	secret := a.Secret.derive("webhook", 0)
	return "whsec_" + base64.StdEncoding.EncodeToString(secret[:])
}
