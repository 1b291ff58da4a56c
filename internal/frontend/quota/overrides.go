package quota

import (
	"fmt"
	"maps"
	"slices"
)

func listKinds() []Kind {
	return []Kind{AccountsPerAddress, OrdersPerAccount, CertificatesPerDomain, CertificatesPerNameSet, FailedValidations}
}

// CheckOverride returns an error unless count is valid and a request can have subject.
func CheckOverride(kind Kind, subject string, count int64) error {
	if !slices.Contains(listKinds(), kind) {
		return fmt.Errorf("the limit is %.64q, expected one of %v", kind, listKinds())
	}
	if count < 1 || count > maxCount {
		return fmt.Errorf("the count is %d, expected 1 to %d", count, maxCount)
	}
	if err := checkSubject(kind, subject); err != nil {
		return fmt.Errorf("subject %.300q of %s: %w", subject, kind, err)
	}
	return nil
}

// Clone returns limits whose overrides can be changed with SetOverride.
func (l *Limits) Clone() Limits {
	cloned := *l
	for _, kind := range listKinds() {
		limit := cloned.getLimit(kind)
		limit.Overrides = make(map[string]int64)
		maps.Copy(limit.Overrides, l.getLimit(kind).Overrides)
	}
	return cloned
}

// SetOverride changes a result of Clone. It ignores a kind that this version does not know.
func (l *Limits) SetOverride(kind Kind, subject string, count int64) {
	if slices.Contains(listKinds(), kind) {
		l.getLimit(kind).Overrides[subject] = count
	}
}
