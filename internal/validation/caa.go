package validation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// CheckCAA checks the CAA records of every DNS name in names, for the account at accountURL. It
// returns evidence for DecodeEvidence, or a problem with one subproblem for each name that failed.
// A lookup error forbids issuance. Like Validate, it needs no deadline in ctx.
func (v *Validator) CheckCAA(ctx context.Context, accountURL string, names []CAAName) ([]byte, *acme.Problem) {
	return v.checkCAAWithin(ctx, CAARequest{AccountURL: accountURL, Names: names, RetryPeriod: v.config.RetryPeriod})
}

func (v *Validator) checkCAAWithin(ctx context.Context, request CAARequest) ([]byte, *acme.Problem) {
	c := v.newCheck(ctx, MethodCAA, request.RetryPeriod)
	c.caa = request
	return c.run(v.caaSlots)
}

// checkCAANames is one attempt. A retry repeats only the lookups that have no answer.
func (c *check) checkCAANames() *acme.Problem {
	if c.caaLookups == nil {
		c.caaLookups = make(map[string]*resolver.Lookup)
	}
	maps.DeleteFunc(c.caaLookups, func(_ string, lookup *resolver.Lookup) bool {
		_, err := lookup.GetResult()
		return err != nil
	})
	for _, name := range c.caa.Names {
		if name.Identifier.Type == acme.IdentifierDNS {
			base, _ := name.Identifier.SplitWildcard()
			c.startCAALookups(base.Value)
		}
	}

	deadline := time.Now().Add(c.getStepTimeout())
	var problems, rejections []*acme.Problem
	for _, name := range c.caa.Names {
		if name.Identifier.Type != acme.IdentifierDNS {
			continue
		}
		if problem := c.checkCAAName(name, deadline); problem != nil {
			problem.Identifier = new(name.Identifier)
			problems = append(problems, problem)
			if problem.Type == acme.CAA {
				rejections = append(rejections, problem)
			}
		}
	}
	if len(rejections) > 0 { // No answer for another name can change the result.
		c.attempt = attempt{}
		return acme.CombineProblems(rejections)
	}
	return acme.CombineProblems(problems)
}

func (c *check) checkCAAName(name CAAName, deadline time.Time) *acme.Problem {
	base, wildcard := name.Identifier.SplitWildcard()
	owner, answer, err := c.findRelevantSet(base.Value, deadline)
	if err != nil {
		return newNetworkProblem(acme.DNS, err, "looking up the CAA records of %s", owner)
	}
	if len(answer.CAA) == 0 {
		return nil
	}
	if !slices.ContainsFunc(c.evidence.RecordSets, func(set RecordSet) bool { return set.Name == owner }) {
		c.evidence.RecordSets = append(c.evidence.RecordSets, describeCAASet(owner, answer))
	}
	issuance := caaIssuance{identities: c.config.CAAIdentities, accountURL: c.caa.AccountURL, method: name.Type, wildcard: wildcard}
	if err := issuance.checkRecords(answer.CAA); err != nil {
		c.config.Logger.Info("CAA prevented an issuance", "name", name.Identifier.Value, "account", c.caa.AccountURL, "records", describeCAASet(owner, answer))
		problem := acme.NewProblem(acme.CAA, "the CAA records of %s forbid issuance for %s: %v", owner, name.Identifier.Value, err)
		problem.AllowsOtherMethod = slices.ContainsFunc(ChallengeTypes(name.Identifier), func(method acme.ChallengeType) bool {
			issuance.method = method
			return issuance.checkRecords(answer.CAA) == nil
		})
		return problem
	}
	return nil
}

func describeCAASet(owner string, answer resolver.Answer) RecordSet {
	set := RecordSet{Name: owner, Authenticated: answer.Authenticated}
	for index, record := range answer.CAA {
		if index == maxEvidenceRecordCount {
			set.Records = append(set.Records, fmt.Sprintf("; and %d more", len(answer.CAA)-index))
			break
		}
		set.Records = append(set.Records, truncateText(fmt.Sprintf("%d %s %q", record.Flags, record.Tag, record.Value)))
	}
	return set
}

// startCAALookups starts the lookups of name and of all its ancestors, which run at once.
func (c *check) startCAALookups(name string) {
	for ; name != ""; _, name, _ = strings.Cut(name, ".") {
		if c.caaLookups[name] == nil {
			c.caaLookups[name] = c.startLookup(resolver.Question{Name: name, Type: resolver.TypeCAA})
		}
	}
}

// findRelevantSet returns the closest name at or above name that has CAA records or whose lookup
// failed (RFC 8659, Section 3). The resolver follows aliases.
func (c *check) findRelevantSet(name string, deadline time.Time) (owner string, answer resolver.Answer, err error) {
	for ; name != ""; _, name, _ = strings.Cut(name, ".") {
		lookup := c.caaLookups[name]
		c.waitForLookup(lookup, deadline)
		// The global DNS has no "test" zone (RFC 6761, Section 6.2), so a resolver that serves only
		// the names below it may refuse the apex.
		if _, err := lookup.GetResult(); name == "test" && errors.Is(err, resolver.ErrRefused) {
			break
		}
		if answer, err := c.getAnswer(name, lookup); err != nil || len(answer.CAA) > 0 {
			return name, answer, err
		}
	}
	return "", resolver.Answer{}, nil
}
