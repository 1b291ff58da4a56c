package load

import (
	"crypto"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	acmefrontend "heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/mtc"
)

const (
	// PopulationFile is the name of the file that describes a population, in the directory of its cluster.
	PopulationFile = "population.json"
	// populationVersion covers the file, and every derivation from it.
	populationVersion = 1
	// MaxPopulationSize lets the index of a site be the counter of its own account.
	MaxPopulationSize = 1 << ownCounterBitCount
)

// Population describes certificates that a cluster stores before a load. Site number n has the log entry with index n, and its
// names, account key, account ID and order ID derive from Seed and n. A generator therefore needs no memory for each site.
type Population struct {
	Version int    `json:"version"`
	Seed    uint64 `json:"seed"`
	Size    uint32 `json:"size"`
	// The sites were certified in rounds of RoundSize, at equal intervals from Start until End.
	RoundSize uint32    `json:"round_size"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`

	ShardCount int `json:"shard_count"`
	// IsPlacedByName is false in a population of the second release, which selects an order's shard by its account too.
	IsPlacedByName bool   `json:"placed_by_name"`
	AuthorityKeyID []byte `json:"authority_key_id"`
	// ValiditySeconds is the time from a round to the notAfter of its certificates.
	ValiditySeconds int64 `json:"validity_seconds"`

	// These have the meaning of the fields of Workload.
	Accounts        int               `json:"accounts"`
	Zipf            float64           `json:"zipf"`
	AccountKeys     Mix[testkey.Type] `json:"account_keys"`
	CertificateKeys Mix[testkey.Type] `json:"certificate_keys"`
	NameCounts      Mix[string]       `json:"name_counts"`
	Clients         Mix[ClientType]   `json:"clients"`
	DNS01Fraction   float64           `json:"dns01_fraction"`
}

// NewPopulation returns a population with the seed and the subscribers of w. The caller sets the other fields.
func NewPopulation(w *Workload) *Population {
	return &Population{
		Version: populationVersion, IsPlacedByName: true, Seed: w.Seed, Accounts: w.Accounts, Zipf: w.Zipf, AccountKeys: w.AccountKeys,
		CertificateKeys: w.CertificateKeys, NameCounts: w.NameCounts, Clients: w.Clients, DNS01Fraction: w.DNS01Fraction,
	}
}

// ReadPopulation reads the PopulationFile in directory. It rejects a population in which a certificate has expired at now.
func ReadPopulation(directory string, now time.Time) (*Population, error) {
	path := filepath.Join(directory, PopulationFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not the output of a finished \"mtca-sim populate\": %w", directory, err)
	}
	p, err := parsePopulation(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if expiry := time.Unix(p.Start.Unix()+p.ValiditySeconds, 0); now.After(expiry) {
		return nil, fmt.Errorf("the oldest certificates of %s expired at %s; run \"mtca-sim populate\" again", directory, expiry.Format(time.RFC3339))
	}
	return p, nil
}

func parsePopulation(text []byte) (*Population, error) {
	var p Population
	if err := json.Unmarshal(text, &p); err != nil {
		return nil, err
	}
	if p.Version != populationVersion {
		return nil, fmt.Errorf("version is %d, expected %d", p.Version, populationVersion)
	}
	return &p, p.Check()
}

// Check returns all errors in p.
func (p *Population) Check() error {
	var errs []error
	if p.Size == 0 || p.Size > MaxPopulationSize {
		errs = append(errs, fmt.Errorf("the size is %d, expected 1 to %d", p.Size, MaxPopulationSize))
	}
	if p.RoundSize == 0 || p.ShardCount < 1 || p.End.Before(p.Start) {
		errs = append(errs, fmt.Errorf("the round size is %d, the shard count %d and the period %v, expected positive values", p.RoundSize, p.ShardCount, p.End.Sub(p.Start)))
	}
	subscribers := Workload{
		Accounts: p.Accounts, Zipf: p.Zipf, AccountKeys: p.AccountKeys, CertificateKeys: p.CertificateKeys,
		NameCounts: p.NameCounts, Clients: p.Clients, DNS01Fraction: p.DNS01Fraction,
	}
	return errors.Join(append(errs, subscribers.checkSubscribers())...)
}

// Write creates the PopulationFile in directory.
func (p *Population) Write(directory string) error {
	text, err := json.Marshal(p, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, PopulationFile), append(text, '\n'), 0o644)
}

// CountRounds returns the number of rounds, of which the last may be partial.
func (p *Population) CountRounds() uint32 { return (p.Size-1)/p.RoundSize + 1 }

// GetRoundTime returns when the sites of a round were validated and certified.
func (p *Population) GetRoundTime(round uint32) time.Time {
	return p.Start.Add(p.End.Sub(p.Start) / time.Duration(p.CountRounds()) * time.Duration(round))
}

// Purposes of deriveBytes.
const (
	purposeSite = iota
	purposeAccountID
	purposeOrderID
	purposePermutation
	purposeCertificateKey
)

func (p *Population) deriveBytes(purpose byte, number uint64) [sha256.Size]byte {
	input := binary.BigEndian.AppendUint64(append(make([]byte, 0, 17), purpose), p.Seed)
	return sha256.Sum256(binary.BigEndian.AppendUint64(input, number))
}

// AgedSite is one member of a Population.
type AgedSite struct {
	Serial mtc.Serial
	Time   time.Time
	// Account is the number of the account. One below Population.Accounts is shared.
	Account   uint32
	KeyType   testkey.Type
	UsesDNS01 bool

	site       site
	nameCount  int
	clientType ClientType
}

// DescribeSite returns the site with an index below Size.
func (p *Population) DescribeSite(index uint32) AgedSite {
	seed := p.deriveBytes(purposeSite, uint64(index))
	random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:])))
	aged := AgedSite{
		Serial: mtc.NewSerial(1, uint64(index)), Time: p.GetRoundTime(index / p.RoundSize),
		KeyType: p.CertificateKeys.Choose(random), UsesDNS01: random.Float64() < p.DNS01Fraction, clientType: p.Clients.Choose(random),
	}
	aged.nameCount, _ = strconv.Atoi(p.NameCounts.Choose(random)) // Check parsed it.
	if ownKey := clientProfiles[aged.clientType].ownAccountKey; ownKey != "" {
		aged.Account = makeOwnAccountNumber(ownKey, index) | agedAccountFlag
	} else {
		aged.Account = uint32(rand.NewZipf(random, p.Zipf, 1, uint64(p.Accounts-1)).Uint64())
	}
	aged.site = site{unique: random.Uint64() >> (64 - uniqueBitCount), responder: netip.IPv4Unspecified(), account: aged.Account}
	return aged
}

// ListIdentifiers returns the names of the site's certificate.
func (s *AgedSite) ListIdentifiers() []acme.Identifier {
	return makeOrderRequest(s.site.listNames(s.nameCount)).Identifiers
}

// DeriveKeySeed returns the seed of the key in the certificate of aged.
func (p *Population) DeriveKeySeed(aged *AgedSite) [sha256.Size]byte {
	return p.deriveBytes(purposeCertificateKey, aged.Serial.Index())
}

// DeriveOrderID returns the ID of the order of aged, whose account has the ID owner and whose first name is first.
func (p *Population) DeriveOrderID(aged *AgedSite, owner shardapi.AccountID, first acme.Identifier) shardapi.OrderID {
	placement := shardapi.PlaceByName(first)
	if !p.IsPlacedByName {
		placement = shardapi.PlaceByAccount(owner, first)
	}
	id, random := shardapi.FirstOrderID(placement.SelectShard(p.ShardCount), aged.Time), p.deriveBytes(purposeOrderID, aged.Serial.Index())
	copy(id[8:], random[:])
	return id
}

func (p *Population) describeCertificate(aged *AgedSite) issuedCertificate {
	return issuedCertificate{acmeclient.FormatCertificateID(p.AuthorityKeyID, new(big.Int).SetUint64(uint64(aged.Serial))), aged.Time.Unix() + p.ValiditySeconds}
}

// AgedAccount is an account of a Population. Its URL is empty.
type AgedAccount struct {
	*acmeclient.Account
	ID         shardapi.AccountID
	Thumbprint shardapi.Thumbprint
	Key        crypto.Signer
}

// DeriveAccount returns the account with a number from AgedSite.Account.
func (p *Population) DeriveAccount(keys *testkey.Factory, number uint32) (*AgedAccount, error) {
	key, err := deriveAccountKey(keys, p.Seed, agedInstance, number, p.AccountKeys)
	if err != nil {
		return nil, err
	}
	aged := &AgedAccount{Key: key}
	if aged.Account, err = acmeclient.NewAccount(key); err != nil {
		return nil, err
	}
	if _, err := base64.RawURLEncoding.Decode(aged.Thumbprint[:], []byte(aged.Account.Thumbprint())); err != nil {
		return nil, err
	}
	random := p.deriveBytes(purposeAccountID, uint64(number))
	binary.BigEndian.PutUint16(aged.ID[:], acmefrontend.SelectAccountShard(aged.Thumbprint, p.ShardCount))
	copy(aged.ID[2:], random[:])
	return aged, nil
}

// permutePosition maps the positions below Size to a random order of the same numbers. It is a Feistel network on the
// smallest even number of bits, repeated until the result is below Size.
func (p *Population) permutePosition(position uint32) uint32 {
	const roundCount = 4
	halfBitCount := (bits.Len32(p.Size-1) + 1) / 2
	mask := uint32(1)<<halfBitCount - 1
	for {
		left, right := position>>halfBitCount, position&mask
		for round := range uint64(roundCount) {
			random := p.deriveBytes(purposePermutation, round<<32|uint64(right))
			left, right = right, left^binary.BigEndian.Uint32(random[:])&mask
		}
		if position = left<<halfBitCount | right; position < p.Size {
			return position
		}
	}
}

// populationCursor yields one generator's share of a population. All generators follow the same random order, and
// skip the sites of the others.
type populationCursor struct {
	*Population
	generatorIndex, generatorCount int
	position                       uint32 // the number of sites that were taken or skipped
}

func newPopulationCursor(config *Config) (*populationCursor, error) {
	population, err := ReadPopulation(config.Population, time.Now())
	if err != nil {
		return nil, err
	}
	generators := config.listGenerators()
	share := slices.Index(generators, config.HTTP01Listen.Addr())
	if share < 0 {
		return nil, fmt.Errorf("--generators is %v, expected it to contain %v, the address of --http01-listen", generators, config.HTTP01Listen.Addr())
	}
	return &populationCursor{population, share, len(generators), config.RenewedCount}, nil
}

// checkDemand returns an error if fewer sites are left than the expected number of renewals.
func (c *populationCursor) checkDemand(renewalCount float64) error {
	if remaining := int(c.Size-min(c.position, c.Size)) / c.generatorCount; renewalCount > float64(remaining) {
		return fmt.Errorf("the load renews about %.0f certificates, but --population has only %d left for this generator; lower --rate or --duration", renewalCount, remaining)
	}
	return nil
}

func (c *populationCursor) takeSite() (_ AgedSite, found bool) {
	for c.position < c.Size {
		aged := c.DescribeSite(c.permutePosition(c.position))
		if c.position++; aged.site.selectGenerator(c.generatorCount) == c.generatorIndex {
			return aged, true
		}
	}
	return AgedSite{}, false
}

// assignAgedSite makes order the renewal of the next site, with that site's client. It reports whether one was left.
func (c *populationCursor) assignAgedSite(order *plannedOrder) bool {
	aged, found := c.takeSite()
	if found {
		order.subscription = subscription{site: aged.site, nameCount: aged.nameCount, replaced: c.describeCertificate(&aged), lastFrontend: noFrontend}
		order.clientType, order.keyType, order.usesDNS01 = aged.clientType, aged.KeyType, aged.UsesDNS01
		order.fetchLandmark = order.fetchLandmark && aged.Account < firstOwnAccount
	}
	return found
}
