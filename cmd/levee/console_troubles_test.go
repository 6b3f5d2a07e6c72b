package main

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestConsoleShowsThatTheWebhookFails(t *testing.T) {
	path := findBrowser(t)
	t.Parallel()
	receiver := httptest.NewUnstartedServer(http.NotFoundHandler())
	receiver.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	receiver.StartTLS() // with a certificate that nobody trusts
	t.Cleanup(receiver.Close)
	_, r := up(t, t.TempDir(), small, "--webhook", receiver.URL)
	signedIn(openPage(t, path), r, 0).see("#troubles", "The webhook fails, so alarms may be reaching nobody: control 0, control 1.")
}
