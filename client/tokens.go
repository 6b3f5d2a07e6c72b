package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"example.com/levee/api"
)

// Tokens lists the tokens that are good. Their secrets are not kept.
func (c *Client) Tokens(ctx context.Context) (*api.Tokens, error) {
	return get[api.Tokens](ctx, c, "/v1/tokens", nil, nil)
}

// AddToken makes a token for one person or program. Only its hash is sent.
func (c *Client) AddToken(ctx context.Context, r api.TokenRequest) (*api.NewToken, error) {
	secret := rand.Text()
	r.Note = identified(r.Note)
	r.SHA256 = fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))
	added, err := revise[api.NewToken](ctx, c, "/v1/tokens/add", r)
	if err == nil {
		added.Secret = secret
	} else if !final(err) {
		err = errors.Join(err, fmt.Errorf("if this has added token %q, nobody has its secret: revoke it, and add it again", r.Name))
	}
	return added, err
}

// RevokeToken ends a named token, and its streams.
func (c *Client) RevokeToken(ctx context.Context, name string, note api.Note) (*api.Revised, error) {
	note = identified(note)
	revoked, err := revise[api.Revised](ctx, c, "/v1/tokens/"+url.PathEscape(name)+"/revoke", note)
	return revoked, namingRequest(err, note)
}

// RevokeSensor is ActOnSensor's "revoke", and also says which control processes have yet to learn of it.
func (c *Client) RevokeSensor(ctx context.Context, sensor int, note api.Note) (*api.Revised, error) {
	return revise[api.Revised](ctx, c, fmt.Sprintf("/v1/sensors/%d/%s", sensor, api.VerbRevoke), identified(note))
}

// Revisions returns every change that has been made to the network.
func (c *Client) Revisions(ctx context.Context) (*api.Revisions, error) {
	return get[api.Revisions](ctx, c, "/v1/revisions", nil, nil)
}

// AddRevisions publishes changes that were signed with the network's root key, as `levee rekey` makes.
func (c *Client) AddRevisions(ctx context.Context, r api.Revisions) (*api.Reach, error) {
	return revise[api.Reach](ctx, c, "/v1/revisions/add", r)
}

func revise[T any](ctx context.Context, c *Client, path string, request any) (*T, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return decoded[T](c.do(ctx, c.order(nil), slowPatience, http.MethodPost, path, body))
}

// namingRequest adds the request id to an error that leaves open whether a change was made. A repeat
// without that id would be a new request, and would undo what others have done since.
func namingRequest(err error, note api.Note) error {
	if err == nil || final(err) {
		return err
	}
	return errors.Join(err, fmt.Errorf("to repeat this without undoing a later change, give the request id %s", note.RequestID))
}

// Import gives the control center one part of a salvage file. It is safe to repeat, and is done once the reply has nothing Pending.
func (c *Client) Import(ctx context.Context, part api.Salvage) (*api.Imported, error) {
	return revise[api.Imported](ctx, c, "/v1/import", part)
}
