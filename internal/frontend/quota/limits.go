package quota

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Limits contains all rate limits.
type Limits struct {
	AccountsPerAddress     Limit `toml:"accounts_per_address" comment:"New accounts from one IPv4 address or IPv6 /48. Overrides are keyed by the address or prefix."`
	OrdersPerAccount       Limit `toml:"orders_per_account" comment:"New orders of one account; renewals are exempt. Overrides are keyed by account URL."`
	CertificatesPerDomain  Limit `toml:"certificates_per_domain" comment:"Certificates under one registered domain; renewals are exempt. Overrides are keyed by the domain."`
	CertificatesPerNameSet Limit `toml:"certificates_per_name_set" comment:"Certificates for exactly the same names. Overrides are keyed by the sorted names, joined by commas."`
	FailedValidations      Limit `toml:"failed_validations" comment:"Failed validations of one name by one account. Overrides are keyed by account URL, a space and the name."`
}

// Limit allows a burst of Count events, and then Count events evenly over each period.
type Limit struct {
	Count       int64            `toml:"count"`
	PeriodHours int64            `toml:"period_hours"`
	Overrides   map[string]int64 `toml:"overrides,omitempty"`
}

// Kind selects one limit. Its value is the limit's key in the configuration.
type Kind string

// The kinds of limits.
const (
	AccountsPerAddress     Kind = "accounts_per_address"
	OrdersPerAccount       Kind = "orders_per_account"
	CertificatesPerDomain  Kind = "certificates_per_domain"
	CertificatesPerNameSet Kind = "certificates_per_name_set"
	FailedValidations      Kind = "failed_validations"
)

const (
	maxCount       = 1_000_000_000_000
	maxPeriodHours = 366 * 24
)

// NewDefaultLimits returns the limits of a public CA.
func NewDefaultLimits() Limits {
	return Limits{
		AccountsPerAddress:     Limit{Count: 10, PeriodHours: 3},
		OrdersPerAccount:       Limit{Count: 300, PeriodHours: 3},
		CertificatesPerDomain:  Limit{Count: 50, PeriodHours: 7 * 24},
		CertificatesPerNameSet: Limit{Count: 5, PeriodHours: 24},
		FailedValidations:      Limit{Count: 5, PeriodHours: 1},
	}
}

// NewLoadTestLimits returns limits that are accounted as usual, but that no load test reaches.
func NewLoadTestLimits() Limits {
	limit := Limit{Count: maxCount, PeriodHours: 1}
	return Limits{limit, limit, limit, limit, limit}
}

func (l *Limits) getLimit(kind Kind) *Limit {
	switch kind {
	case AccountsPerAddress:
		return &l.AccountsPerAddress
	case OrdersPerAccount:
		return &l.OrdersPerAccount
	case CertificatesPerDomain:
		return &l.CertificatesPerDomain
	case CertificatesPerNameSet:
		return &l.CertificatesPerNameSet
	default:
		return &l.FailedValidations
	}
}

func listKinds() []Kind {
	return []Kind{AccountsPerAddress, OrdersPerAccount, CertificatesPerDomain, CertificatesPerNameSet, FailedValidations}
}

// Check returns an error unless k is the key of a limit.
func (k Kind) Check() error {
	if !slices.Contains(listKinds(), k) {
		return fmt.Errorf("the limit is %.64q, expected one of %q", k, listKinds())
	}
	return nil
}

// HasAccount reports whether the subjects of the limit start with an account's URL.
func (k Kind) HasAccount() bool { return k == OrdersPerAccount || k == FailedValidations }

// CheckCount returns an error unless count can be that of an override.
func CheckCount(count int64) error {
	if count < 1 || count > maxCount {
		return fmt.Errorf("the count is %d, expected 1 to %d", count, maxCount)
	}
	return nil
}

// Clone returns a copy whose overrides can be set.
func (l Limits) Clone() Limits {
	for _, kind := range listKinds() {
		limit, overrides := l.getLimit(kind), make(map[string]int64)
		maps.Copy(overrides, limit.Overrides)
		limit.Overrides = overrides
	}
	return l
}

// SetOverride changes a result of Clone.
func (l *Limits) SetOverride(kind Kind, subject string, count int64) {
	l.getLimit(kind).Overrides[subject] = count
}

// Check reports every invalid value.
func (l *Limits) Check() error {
	var errs []error
	require := func(kind Kind, key string, value, maximum int64) {
		if value < 1 || value > maximum {
			errs = append(errs, fmt.Errorf("rate_limits.%s.%s = %d: expected 1 to %d", kind, key, value, maximum))
		}
	}
	for _, kind := range listKinds() {
		limit := l.getLimit(kind)
		require(kind, "count", limit.Count, maxCount)
		require(kind, "period_hours", limit.PeriodHours, maxPeriodHours)
		for _, subject := range slices.Sorted(maps.Keys(limit.Overrides)) {
			require(kind, fmt.Sprintf("overrides.%q", subject), limit.Overrides[subject], maxCount)
			if err := checkSubject(kind, subject); err != nil {
				errs = append(errs, fmt.Errorf("rate_limits.%s.overrides.%q: %w", kind, subject, err))
			}
		}
	}
	return errors.Join(errs...)
}

func (l *Limit) getRate(subject string) (count int64, period time.Duration) {
	count, overridden := l.Overrides[subject]
	if !overridden {
		count = l.Count
	}
	return count, time.Duration(l.PeriodHours) * time.Hour
}
