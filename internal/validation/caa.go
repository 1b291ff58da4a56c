package validation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/validation/resolver"
)

// CheckCAA checks the CAA records of every DNS name in names, for the account at accountURL. It
// returns evidence for DecodeEvidence, or a problem with one subproblem for each name that failed.
// A lookup error forbids issuance. Like Validate, it needs no deadline in ctx.
func (v *Validator) CheckCAA(ctx context.Context, accountURL string, names []CAAName) ([]byte, *acme.Problem) {
	evidence := newEvidence(MethodCAA)
	return v.runCheck(ctx, v.caaSlots, &evidence, func() *acme.Problem {
		if problem := v.checkCAANames(ctx, accountURL, names, &evidence); problem != nil {
			return problem
		}
		return corroborateCheck(ctx, v, checkCAAMethod, &CAARequest{AccountURL: accountURL, Names: names}, &evidence)
	})
}

func (v *Validator) checkCAANames(ctx context.Context, accountURL string, names []CAAName, evidence *Evidence) *acme.Problem {
	search := make(caaSearch)
	for _, name := range names {
		if name.Identifier.Type == acme.IdentifierDNS {
			base, _ := name.Identifier.SplitWildcard()
			search.addName(v.resolver, base.Value)
		}
	}

	var problems []*acme.Problem
	for _, name := range names {
		if name.Identifier.Type != acme.IdentifierDNS {
			continue
		}
		problem := v.checkCAAName(ctx, search, accountURL, name, evidence)
		if IsLocalFailure(problem) {
			return problem
		}
		if problem != nil {
			problem.Identifier = new(name.Identifier)
			problems = append(problems, problem)
		}
	}
	return acme.CombineProblems(problems)
}

func (v *Validator) checkCAAName(ctx context.Context, search caaSearch, accountURL string, name CAAName, evidence *Evidence) *acme.Problem {
	base, wildcard := name.Identifier.SplitWildcard()
	owner, answer, err := search.findRelevantSet(ctx, base.Value)
	if err != nil {
		return newNetworkProblem(acme.DNS, err, "looking up the CAA records of %s", owner)
	}
	if len(answer.CAA) == 0 {
		return nil
	}
	issuance := caaIssuance{identities: v.config.CAAIdentities, accountURL: accountURL, method: name.Type, wildcard: wildcard}
	if err := issuance.checkRecords(answer.CAA); err != nil {
		// The Baseline Requirements, Section 4.2.2.1 demand a record of each prevented issuance.
		v.config.Logger.Info("CAA prevented an issuance", "name", name.Identifier.Value, "account", accountURL, "records", describeCAASet(owner, answer))
		problem := acme.NewProblem(acme.CAA, "the CAA records of %s forbid issuance for %s: %v", owner, name.Identifier.Value, err)
		problem.AllowsOtherMethod = slices.ContainsFunc(ChallengeTypes(name.Identifier), func(method acme.ChallengeType) bool {
			issuance.method = method
			return issuance.checkRecords(answer.CAA) == nil
		})
		return problem
	}
	if !slices.ContainsFunc(evidence.RecordSets, func(set RecordSet) bool { return set.Name == owner }) {
		evidence.RecordSets = append(evidence.RecordSets, describeCAASet(owner, answer))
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

// caaSearch holds the lookups of an order's names and of all their ancestors, which run at once.
type caaSearch map[string]*resolver.Lookup

func (s caaSearch) addName(client *resolver.Client, name string) {
	for ; name != "" && s[name] == nil; _, name, _ = strings.Cut(name, ".") {
		s[name] = client.Start(resolver.Question{Name: name, Type: resolver.TypeCAA})
	}
}

// findRelevantSet returns the closest name at or above name that has CAA records or whose lookup
// failed (RFC 8659, Section 3). The resolver follows aliases.
func (s caaSearch) findRelevantSet(ctx context.Context, name string) (owner string, answer resolver.Answer, err error) {
	for ; name != ""; _, name, _ = strings.Cut(name, ".") {
		answer, err := s[name].Wait(ctx)
		// The global DNS has no "test" zone (RFC 6761, Section 6.2), so a resolver that serves only
		// the names below it may refuse the apex.
		if name == "test" && errors.Is(err, resolver.ErrRefused) {
			break
		}
		if err != nil || len(answer.CAA) > 0 {
			return name, answer, err
		}
	}
	return "", resolver.Answer{}, nil
}
