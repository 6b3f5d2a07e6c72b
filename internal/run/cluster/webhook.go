package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"example.com/levee/internal/node/httpapi/webhook"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/files"
)

// keepWebhook saves a webhook that this start was given, or else takes up the one that was saved.
func (c *Cluster) keepWebhook() error {
	path, given := c.Directory().File(deploy.WebhookFile), c.options.Webhook
	var kept string
	err := files.ReadChecked(path, &kept)
	switch {
	case c.Directory().Practice():
		c.muted = true
		c.notify("this is a copy for practice, so no alarm is posted to any webhook")
		return nil
	case given == "" && errors.Is(err, fs.ErrNotExist):
		return nil
	case given == "" && err != nil:
		return fmt.Errorf("%w, or give --webhook again", err)
	case c.Plan().Webhook() != nil && given == webhook.None:
		c.muted = true
		c.notify("no alarm is posted during this run; 'levee settings set webhook=%s' ends the webhook for good", webhook.None)
		return nil
	case c.Plan().Webhook() != nil && given != "": // a service's old setting must not keep it from starting
		c.notify("the webhook that was given is not used: this network's is the one from 'levee settings set'")
		return nil
	case c.Plan().Webhook() != nil:
		return nil
	case given == "":
		if kept != webhook.None {
			c.notify("alarms go to the webhook that this network was given earlier; --webhook %s ends that", webhook.None)
		}
		c.options.Webhook = kept
		if err := files.ReadChecked(c.Directory().File(webhookOrderFile), &c.webhookOrder); err == nil {
			return nil
		}
		return c.orderWebhook()
	}
	if given != webhook.None {
		if err := webhook.CheckURL(given); err != nil {
			return err
		}
	}
	if err := files.RewriteChecked(path, given); err != nil {
		return err
	}
	return c.orderWebhook()
}

// webhookOrderFile has Cluster.webhookOrder, so that a later start finishes what this one began, and repeats nothing.
const webhookOrderFile = "webhook-order.json"

// orderWebhook has this machine's control processes make its webhook the network's.
func (c *Cluster) orderWebhook() error {
	c.webhookOrder = rand.Text()
	return files.RewriteChecked(c.Directory().File(webhookOrderFile), c.webhookOrder)
}
