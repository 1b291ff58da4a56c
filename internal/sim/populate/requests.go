package populate

import (
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/shard"
	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/mtc"
)

// round contains what frontends send to the shards during one round of the sequencer.
type round struct {
	time   time.Time
	claims []*shardapi.ClaimRequest
	orders []*shard.OfflineOrder // in the order of the log
}

// requestBuilder stands in for the subscribers and the frontends. It is safe for concurrent use.
type requestBuilder struct {
	population *load.Population
	policy     *profile.Policy
	keys       *testkey.Factory
	// siteAddress is where every http-01 validation connected.
	siteAddress string
	// sharedClaims, by account number, precede the first order.
	sharedClaims []*shardapi.ClaimRequest
}

func (b *requestBuilder) buildSharedClaims() (err error) {
	b.sharedClaims = make([]*shardapi.ClaimRequest, b.population.Accounts)
	for number := range b.sharedClaims {
		if b.sharedClaims[number], err = b.buildClaim(uint32(number), b.population.Start); err != nil {
			return err
		}
	}
	return nil
}

func (b *requestBuilder) buildRound(number uint32) (round, error) {
	built := round{time: b.population.GetRoundTime(number)}
	if number == 0 {
		built.claims = append(built.claims, b.sharedClaims...)
	}
	first := number * b.population.RoundSize
	for offset := range min(b.population.RoundSize, b.population.Size-first) {
		site := b.population.DescribeSite(first + offset)
		var claim *shardapi.ClaimRequest
		var err error
		if int(site.Account) < len(b.sharedClaims) {
			claim = b.sharedClaims[site.Account]
		} else if claim, err = b.buildClaim(site.Account, site.Time); err == nil {
			built.claims = append(built.claims, claim)
		} else {
			return built, err
		}
		order, err := b.buildOrder(&site, claim.NewAccount.ID)
		if err != nil {
			return built, fmt.Errorf("site %d: %w", first+offset, err)
		}
		built.orders = append(built.orders, order)
	}
	return built, nil
}

// clientAddress is that of every subscriber in the audit trail.
var clientAddress = []byte{127, 0, 0, 1}

func (b *requestBuilder) buildClaim(accountNumber uint32, now time.Time) (*shardapi.ClaimRequest, error) {
	account, err := b.population.DeriveAccount(b.keys, accountNumber)
	if err != nil {
		return nil, err
	}
	publicKeyInfo, err := testkey.MarshalPublicKey(account.Key)
	return &shardapi.ClaimRequest{
		Thumbprint: account.Thumbprint, Claim: shardapi.KeyClaim{Account: account.ID},
		NewAccount: &shardapi.Account{ID: account.ID, PublicKeyInfo: publicKeyInfo, Thumbprint: account.Thumbprint, TermsAgreed: true, CreatedAt: now.Unix(), ClientAddress: clientAddress},
	}, err
}

func (b *requestBuilder) buildOrder(site *load.AgedSite, owner shardapi.AccountID) (_ *shard.OfflineOrder, err error) {
	identifiers := site.ListIdentifiers()
	order := shardapi.Order{ID: b.population.DeriveOrderID(site, owner, identifiers[0]), Account: owner, Identifiers: identifiers}
	rand.Read(order.TokenSeed[:])
	built := &shard.OfflineOrder{Creation: shardapi.CreateOrderRequest{Order: order, ClientAddress: clientAddress}, Serial: site.Serial}
	for index := range identifiers {
		request, err := b.buildValidation(site, &order, index)
		if err != nil {
			return nil, err
		}
		built.Validations = append(built.Validations, request)
	}
	issuance := shardapi.Issuance{Order: order.ID, CAATime: site.Time.Unix(), ClientAddress: clientAddress}
	var evidenceErr error
	issuance.CAAEvidence, evidenceErr = newEvidence(site, validation.MethodCAA).MarshalMsg(nil)
	if issuance.PublicKeyInfo, err = b.keys.DerivePublicKey(site.KeyType, b.population.DeriveKeySeed(site)); err == nil {
		issuance.Entry, err = b.policy.BuildEntry(order.Profile, identifiers, issuance.PublicKeyInfo, site.Time)
	}
	issuance.LeafHash = mtc.HashLeaf(issuance.Entry)
	built.Finalization = shardapi.FinalizeRequest{Stage: shardapi.FinalizationSequenced, Issuance: issuance, Job: shardapi.NewJobID()}
	return built, errors.Join(err, evidenceErr)
}

func (b *requestBuilder) buildValidation(site *load.AgedSite, order *shardapi.Order, index int) (shardapi.ValidationRequest, error) {
	challengeType, name := acme.ChallengeHTTP01, order.Identifiers[index].Value
	if site.UsesDNS01 {
		challengeType = acme.ChallengeDNS01
	}
	evidence := newEvidence(site, string(challengeType))
	if evidence.Identifier = name; site.UsesDNS01 {
		// Nothing compares the recorded digest with the token again.
		evidence.RecordSets = []validation.RecordSet{{Name: acmeclient.DNS01NamePrefix + name, Records: []string{acmeclient.FormatDNS01Value(rand.Text())}}}
	} else {
		evidence.Connections = []validation.Connection{{Address: b.siteAddress}}
	}
	encoded, err := evidence.MarshalMsg(nil)
	return shardapi.ValidationRequest{
		ID: order.AuthorizationID(index), Evidence: encoded, ClientAddress: clientAddress,
		Validation: shardapi.Validation{Stage: shardapi.ValidationSucceeded, Type: challengeType, Time: site.Time.Unix()},
	}, err
}

func newEvidence(site *load.AgedSite, method string) *validation.Evidence {
	return &validation.Evidence{Version: 1, Time: site.Time.Unix(), Method: method}
}
