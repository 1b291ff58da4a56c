package greedy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/testdns"
)

// prepareReadyOrder validates one name with dns-01, and makes a request for it with a P-384 key.
func (c *connection) prepareReadyOrder(ctx context.Context) (csr []byte, record *history.Order, err error) {
	if err := registerAccounts(1)(ctx, c); err != nil {
		return nil, nil, err
	}
	if c.order, err = c.createOrder(ctx, "ready.test", 1); err != nil {
		return nil, nil, err
	}
	solver := acmeclient.DNSSolver{Output: io.Discard, ChangeRecord: func(ctx context.Context, _, name, value string) error {
		return testdns.ControlClient{URL: c.DNSControlURL}.AddRecord(ctx, name, "TXT", value)
	}}
	key, err := c.newKey(testkey.P384)
	if err = errors.Join(err, c.acme.Authorize(ctx, c.getAccount(), c.order, solver)); err != nil {
		return nil, nil, err
	}
	name := c.order.Identifiers[0].Value
	csr, publicKeyInfo, err := testkey.CreateCSR(key, []string{name})
	return csr, &history.Order{
		Step: history.StepFinalize, Flood: true,
		URL: history.ComputeDigest(c.order.URL), Names: history.ComputeDigest(name), Key: history.ComputeDigest(publicKeyInfo),
	}, err
}

// prepareDownload obtains a certificate. It records the order first, because a leaf without one fails a run.
func prepareDownload(ctx context.Context, c *connection) error {
	csr, record, err := c.prepareReadyOrder(ctx)
	if err != nil {
		return err
	}
	writer, err := history.Create(c.HistoryDirectory, fmt.Sprintf("greedy-%d-%x", os.Getpid(), record.URL))
	if err != nil {
		return err
	}
	record.Scheduled = writer.Now()
	writer.Write(history.Record{Order: record})
	if err := writer.Close(); err != nil {
		return err
	}
	return c.acme.Finalize(ctx, c.getAccount(), c.order, csr)
}

func repeatDownload(ctx context.Context, c *connection) error {
	return repeatCall(func() error { return c.post(ctx, c.getAccount(), c.order.Certificate, nil) })
}

// prepareInvalidCSR makes a request whose only defect is its signature.
func prepareInvalidCSR(ctx context.Context, c *connection) (err error) {
	if c.csr, _, err = c.prepareReadyOrder(ctx); err == nil {
		c.csr[len(c.csr)-1] ^= 1
	}
	return err
}

func repeatFinalization(ctx context.Context, c *connection) error {
	request := acmeclient.NewFinalizeRequest(c.csr)
	return repeatCall(func() error { return c.post(ctx, c.getAccount(), c.order.Finalize, request) })
}

// failValidations responds to dns-01 challenges for which no record exists.
func failValidations(ctx context.Context, c *connection) error {
	return repeatCall(func() error {
		order, err := c.createOrder(ctx, strings.Repeat("a.", 50)+"failing.test", maxNameCount)
		for index := 0; err == nil && index < len(order.Authorizations); index++ {
			err = repeatUntilAccepted(func() error {
				return c.respondToChallenge(ctx, &c.acme, order.Authorizations[index], acme.ChallengeDNS01)
			})
		}
		return err
	})
}
