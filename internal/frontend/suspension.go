package frontend

import "heliotrope.example/mtca/internal/api/shardapi"

// Suspend refuses new accounts, orders and finalizations until the next Reload, because the operator has replaced the
// policy and the frontend could not load the new one. Downloads and revocations continue.
func (f *Frontend) Suspend() {
	_ = f.updateSettings(func(configured *activeSettings, _ *shardapi.RuleList) { configured.isSuspended = true }) // The rules were valid before.
}

// IsSuspended reports whether Suspend is in effect.
func (f *Frontend) IsSuspended() bool { return f.settings.Load().isSuspended }

// getIssuanceSettings returns the settings for a decision that the policy governs, or a problem after Suspend or once no CA can issue.
func (f *Frontend) getIssuanceSettings() (*activeSettings, error) {
	settings := f.settings.Load()
	if settings.isSuspended {
		return nil, newUnavailable("this server has not loaded the current issuance policy")
	}
	isUnexpired := func(ca *issuer) bool { return ca.Expiry.IsZero() || !f.config.Clock.Now().After(ca.Expiry) }
	for index := range settings.issuers {
		if ca := &settings.issuers[index]; ca.share > 0 && isUnexpired(ca) {
			return settings, nil
		}
	}
	return nil, newUnavailable("the CA certificate has expired, or this server does not know the CA yet")
}
