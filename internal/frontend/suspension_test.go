package frontend

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestNothingIsIssuedAfterTheCACertificateExpires(t *testing.T) {
	node, _ := startNodes(t, 1)
	node.getFirstIssuer().Expiry = time.Now().Add(time.Hour)
	owner := node.registerAccount(generateKey())
	order := node.prepareOrder(owner, "a.test")
	node.getFirstIssuer().Expiry = time.Now().Add(-time.Second)
	if err := node.finalize(owner, order, generateKey()); !strings.Contains(fmt.Sprint(err), "the CA certificate has expired") {
		t.Errorf("the finalization ended with %v, expected a rejection", err)
	}
}
