package config

// ACME holds the settings of the frontends.
type ACME struct {
	URL         string `toml:"url" comment:"Public base URL that all frontends share. The ACME directory is URL/directory. Account URLs contain it, so it cannot change."`
	CAAIdentity string `toml:"caa_identity" comment:"Issuer domain name that CAA records use to authorize this CA."`
}

func (a *ACME) check(problems *checker) {
	problems.requireURL("acme.url", a.URL, "https")
	problems.require(hostNamePattern.MatchString(a.CAAIdentity), "acme.caa_identity", a.CAAIdentity, "a domain name")
}
