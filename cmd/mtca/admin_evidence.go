package main

import (
	"context"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"os"

	"heliotrope.example/mtca/internal/frontend"
)

type evidenceCommand struct {
	nodeFlags
	Serial serialFlag `required:"" placeholder:"SERIAL" help:"The serial number: LOG/INDEX, or hexadecimal as openssl prints it."`
}

func (evidenceCommand) Help() string {
	return `Prints JSON: the account, the order, how each identifier was validated, and the CAA records that applied.
The node is any frontend.

Example:
  mtca admin evidence --config /etc/mtca/frontend-1/node.toml --serial 1/42`
}

func (c *evidenceCommand) Run(ctx context.Context) error {
	report, err := callOperation(ctx, c.nodeFlags, frontend.LookUpEvidence, &frontend.EvidenceRequest{Serial: c.Serial.Serial, CAID: c.CA})
	if err != nil {
		return err
	}
	return json.MarshalEncode(jsontext.NewEncoder(os.Stdout, jsontext.WithIndent("  ")), report)
}
