package frontend

import (
	"encoding/hex"
	"fmt"
	"html"
	"net/http"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
)

const (
	resumePageHead = `<!DOCTYPE html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width"><meta name="robots" content="noindex">
<title>Resume paused names</title>
<body style="font-family: sans-serif; max-width: 40em; margin: 2em auto; padding: 0 1em">
<h1>Resume paused names</h1>
`
	resumePageForm = `<p>Account <code>%s</code> has failed to validate <strong>%s</strong> on %d days without a success.</p>
<p>Correct the cause first, which the log of your ACME client shows. If you no longer use the name, remove it from the client.</p>
<form method="post"><button>Resume all names of this account</button></form>
`
	resumePageResult = "<p>The names of this account are resumed. Run your ACME client again.</p>\n"
)

// formatResumeLink returns a URL that only the account's own requests reveal. It works until streak ends.
func (u urlSet) formatResumeLink(id shardapi.AccountID, streak *shardapi.FailureStreak) string {
	hash := shardapi.HashFailure(id, streak.Name)
	return fmt.Sprintf("%s/%x%x", u.formatAccount(pathResume, id), hash, streak.Token)
}

// parseResumeLink parses what follows pathResume and a slash.
func parseResumeLink(resource string) (_ *shardapi.StreakSelection, token []byte, ok bool) {
	accountText, secretText, _ := strings.Cut(resource, "/")
	id, ok := shardapi.ParseAccountID(accountText)
	secret, err := hex.DecodeString(secretText)
	var hash shardapi.FailureHash
	if !ok || err != nil || len(secret) != len(hash)+len(shardapi.FailureStreak{}.Token) {
		return nil, nil, false
	}
	token = secret[copy(hash[:], secret):]
	return &shardapi.StreakSelection{Account: id, Hashes: []shardapi.FailureHash{hash}}, token, true
}

// serveResumePage changes nothing without a POST, because mail filters and chat programs fetch links.
func (h *accountHandler) serveResumePage(c *requestContext) error {
	selection, token, ok := parseResumeLink(c.resource)
	if !ok || h.view.GetShard(selection.Account.Shard()) == nil {
		return acme.NewProblem(acme.Malformed, "this link is incomplete; copy all of it from the log of your ACME client").WithStatus(http.StatusNotFound)
	}
	streak, err := h.pauses.FetchLinkedStreak(&c.ctx, selection, token)
	if err != nil {
		return err
	}
	content := fmt.Sprintf(resumePageForm, selection.Account, html.EscapeString(streak.Name), streak.DayCount)
	if c.Method == http.MethodPost {
		if err := h.pauses.ResumeAll(&c.ctx, selection.Account, streak.Name); err != nil {
			return err
		}
		content = resumePageResult
	}
	c.response.Status, c.response.ContentType, c.response.CacheControl = http.StatusOK, "text/html; charset=utf-8", "no-store"
	c.response.Body = []byte(resumePageHead + content)
	return nil
}
