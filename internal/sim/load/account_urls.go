package load

// GetAccountURL returns the URL of the account that a history calls number, or "" if it is not registered.
func (g *Generator) GetAccountURL(number uint64) string {
	account, err := g.accounts.findAccount(uint32(number))
	if err != nil {
		return ""
	}
	return account.URL
}
