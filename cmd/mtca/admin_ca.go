package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/sequencer/sequenceradmin"
	"heliotrope.example/mtca/mtc"
)

type nextCACommand struct {
	nodeFlags
	To      mtc.TrustAnchorID `required:"" placeholder:"ID" help:"The successor that takes over."`
	Abandon bool              `help:"Do not wait for the current key, the mirrors or dead nodes: orders whose entries are not certified become invalid."`
	confirmationFlag
}

func (nextCACommand) Help() string {
	return `The command first checks that every node and a quorum of mirrors are prepared for the successor. The former CA
continues to serve its logs and to sign its CRLs. The move cannot be undone. See docs/keys.md.

Example:
  mtca admin next-ca --config /etc/mtca/sequencer-1/node.toml --to 32473.3`
}

func (c *nextCACommand) Run(ctx context.Context) error {
	request := &sequenceradmin.NextCARequest{ID: c.To, Abandon: c.Abandon}
	plan, err := callOperation(ctx, c.nodeFlags, sequenceradmin.PlanNextCA, request)
	if err != nil {
		return err
	}
	if plan.CurrentID != c.To {
		if err := c.confirmAction(ctx, c.describeMove(plan)); err != nil {
			return err
		}
		if plan, err = callOperation(ctx, c.nodeFlags, sequenceradmin.MoveToNextCA, request); err != nil {
			return err
		}
	}
	fmt.Printf("CA %v issues. Set sequencer.log_number = %d in the cluster file.\n", c.To, plan.LogNumber)
	return nil
}

func (c *nextCACommand) describeMove(plan *sequenceradmin.NextCAPlan) string {
	text := fmt.Sprintf("This ends issuance by CA %v. Relying parties that do not trust CA %v will reject all later certificates.", plan.CurrentID, c.To)
	if c.Abandon {
		text += "\nOrders whose entries are not certified become invalid."
	}
	for _, failure := range plan.MirrorFailures {
		text += "\nNot prepared: " + failure
	}
	return text
}

// issuerFlag converts the serial numbers of a command from those in certificates to those of the cluster.
type issuerFlag struct {
	CA mtc.TrustAnchorID `name:"ca" placeholder:"ID" help:"The issuer of the serial numbers. Required if the cluster has several CAs."`

	cas []config.ListedCA
}

// AfterApply is a hook of the parser.
func (f *issuerFlag) AfterApply(parsed *kong.Context) error {
	var serials []*serialFlag
	for _, flag := range parsed.Flags() {
		switch target := flag.Target.Addr().Interface().(type) {
		case *serialFlag:
			serials = append(serials, target)
		case *[]serialFlag:
			for i := range *target {
				serials = append(serials, &(*target)[i])
			}
		}
		if flag.Name == "config" {
			// The command reports an invalid file when it connects to the node.
			if node, err := config.LoadNode(flag.Target.String()); err == nil && node.Cluster != nil {
				f.cas = node.Cluster.ListCAs()
			}
		}
	}
	var err error
	for _, serial := range serials {
		if serial.Serial == 0 {
			continue
		}
		if serial.Serial, err = f.convertSerial(serial.QualifiedSerial); err != nil {
			return err
		}
	}
	return nil
}

// formatSerial returns a serial number of the cluster in a form that no value of --ca turns into another.
func (f *issuerFlag) formatSerial(serial mtc.Serial) string {
	if (config.QualifiedSerial{Serial: serial}).IsAmbiguous(f.cas) {
		return f.cas[0].ID.String() + "/" + serial.Format()
	}
	return serial.Format()
}

// convertSerial returns the serial number of the cluster. --ca is the issuer, unless given names one.
func (f *issuerFlag) convertSerial(given config.QualifiedSerial) (mtc.Serial, error) {
	given.Issuer = cmp.Or(given.Issuer, f.CA)
	switch {
	case given.IsAmbiguous(f.cas):
		return 0, fmt.Errorf("each CA of this cluster may have the serial number %s; name the issuer with --ca", given.Format())
	case f.CA != "" && given.Issuer != f.CA:
		return 0, fmt.Errorf("%v/%s is not a serial number of CA %v", given.Issuer, given.Format(), f.CA)
	}
	return given.ToClusterSerial(f.cas)
}
