package cluster

import (
	"errors"
	"fmt"
	"io/fs"

	"example.com/levee/internal/node/httpapi/webhook"
)

// webhookFile has the webhook that `levee up` was last given. It is part of the plan, so backups have it.
const webhookFile = "webhook.json"

// keepWebhook saves a webhook that this start was given, or else takes up the one that was saved.
func (c *Cluster) keepWebhook() error {
	path, given := c.dir.file(webhookFile), c.options.Webhook
	var kept string
	err := readChecked(path, &kept)
	switch {
	case given == "" && errors.Is(err, fs.ErrNotExist):
		return nil
	case given == "" && err != nil:
		return fmt.Errorf("%w, or give --webhook again", err)
	case given == "":
		if kept != webhook.None {
			c.notify("alarms go to the webhook that this network was given earlier; --webhook %s ends that", webhook.None)
		}
		c.options.Webhook = kept
		return nil
	case given == kept:
		return nil
	}
	if given != webhook.None {
		if err := webhook.CheckURL(given); err != nil {
			return err
		}
	}
	return rewriteChecked(path, given)
}
