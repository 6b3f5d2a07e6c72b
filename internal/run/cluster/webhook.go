package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"example.com/levee/internal/alarm/webhook"
	"example.com/levee/internal/ops/deploy"
	"example.com/levee/internal/platform/disk/pebbledisk"
	"example.com/levee/internal/platform/files"
	"example.com/levee/internal/proto/message"
	"example.com/levee/internal/proto/revision"
	"example.com/levee/internal/proto/roster"
)

// A service repeats its command line at every start, and so does an upgrade. So a
// webhook is an operator's order only if it differs from the last that this machine was given.

// webhookOrderFile has Cluster.webhookOrder, so that a later start finishes what this one began, and repeats nothing.
const webhookOrderFile = "webhook-order.json"

// keepWebhook saves a webhook that this start was given, or else takes up the one that was saved.
func (c *Cluster) keepWebhook() error {
	path, given := c.Directory().File(deploy.WebhookFile), c.options.Webhook
	c.webhookGiven = given != ""
	var kept string
	err := files.ReadChecked(path, &kept)
	// A new directory cannot tell a changed flag from one that its service has had all along.
	changed := given != kept && (err == nil || errors.Is(err, fs.ErrNotExist) && c.hasPast())
	switch {
	case c.Directory().Practice():
		c.muted = true
		c.notify("this is a copy for practice, so no alarm is posted to any webhook")
		return nil
	case c.Plan().Webhook() != nil && given == webhook.None && changed:
		c.muted = true
		c.notify("no alarm is posted during this run; 'levee settings set webhook=%s' ends the webhook for good", webhook.None)
		return nil
	case c.Plan().Webhook() != nil:
		if given != "" { // a service's old setting must not keep it from starting
			c.notify("the webhook that was given is not used: this network's is the one from 'levee settings set'")
		}
		if err == nil && given == kept {
			return nil
		}
		return files.RewriteChecked(path, given)
	case given == "" && errors.Is(err, fs.ErrNotExist):
		return nil
	case given == "" && err != nil:
		return fmt.Errorf("%w, or give --webhook again", err)
	case given != "" && given != kept:
		return c.changeWebhook(changed)
	case given == "" && kept != webhook.None:
		c.notify("alarms go to the webhook that this network was given earlier; --webhook %s ends that", webhook.None)
	case given != "" && c.options.Host != "":
		c.notify("this machine was given the same webhook before, so the network's stays as it is; 'levee settings set webhook=URL' changes that")
	}
	c.options.Webhook = kept
	if files.ReadChecked(c.Directory().File(webhookOrderFile), &c.webhookOrder) == nil {
		return nil
	}
	return c.orderWebhook(false)
}

// changeWebhook saves the one that was given. The old order goes first, so that a crash cannot leave it beside the new address.
func (c *Cluster) changeWebhook(changed bool) error {
	if c.options.Webhook != webhook.None {
		if err := webhook.CheckURL(c.options.Webhook); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(c.Directory().File(webhookOrderFile)); err != nil {
		return err
	}
	if err := files.RewriteChecked(c.Directory().File(deploy.WebhookFile), c.options.Webhook); err != nil {
		return err
	}
	return c.orderWebhook(changed)
}

// orderWebhook has this machine's control processes make its webhook the network's. Changed is as in revision.WebhookOrder.Given.
// A machine that has none keeps an empty order, or the first to move there would change the network's webhook.
func (c *Cluster) orderWebhook(changed bool) error {
	if len(c.controlsHere()) > 0 {
		c.webhookOrder = revision.NewWebhookOrder(rand.Text(), roster.TimeOf(time.Now()), changed)
	} else {
		c.notify("the webhook that was given is not used: this machine has no control process")
	}
	return files.RewriteChecked(c.Directory().File(webhookOrderFile), c.webhookOrder)
}

// forgetWebhook removes the URL from a machine that has nothing left of a control process. One whose command
// line has it keeps the record, or that would pass for a new order once a control process had come back.
func (c *Cluster) forgetWebhook() error {
	d := c.Directory()
	if c.options.Host == "" || c.webhookGiven || c.options.Webhook == "" || d.HasControlFolder() {
		return nil
	}
	c.options.Webhook, c.webhookOrder = "", ""
	var err error
	for _, path := range []string{d.File(webhookOrderFile), d.File(deploy.WebhookFile)} {
		err = errors.Join(err, os.RemoveAll(path+files.ChecksumSuffix), os.RemoveAll(path))
	}
	return err
}

func (c *Cluster) controlsHere() (controls []message.Addr) {
	for _, who := range c.Directory().On(c.options.Host) {
		if who.Role == message.Control {
			controls = append(controls, who)
		}
	}
	return controls
}

// hasPast reports whether this directory would have a record of any webhook that its machine was given. A restored share
// has a store, but neither that record nor a control process's log. On one machine the record is in the backup.
func (c *Cluster) hasPast() bool {
	for _, who := range c.controlsHere() {
		entries, _ := pebbledisk.FilesOf(c.Directory().DataDir(who))
		if _, err := os.Stat(c.Directory().FileOf(who, deploy.LogFile)); len(entries) > 0 && (err == nil || c.options.Host == "") {
			return true
		}
	}
	return false
}
