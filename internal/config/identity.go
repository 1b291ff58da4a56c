package config

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// Identity is what an internal TLS certificate says about its subject.
type Identity struct {
	Name string // the common name
	Role Role   // the organizational unit
	// Generation is the subject's serial number, or 0 without one. It counts the machines that have had Name.
	Generation uint64

	certificate *x509.Certificate
}

// GetSubject returns the subject of the internal TLS certificate of member.
func (c *Cluster) GetSubject(member Member) pkix.Name {
	subject := pkix.Name{CommonName: member.Name, OrganizationalUnit: []string{string(member.Role)}}
	if generation := c.Generations[member.Name]; generation > 0 {
		subject.SerialNumber = strconv.FormatUint(generation, 10)
	}
	return subject
}

// ParseIdentity reverses GetSubject.
func ParseIdentity(certificate *x509.Certificate) (identity Identity, err error) {
	subject := certificate.Subject
	if len(subject.OrganizationalUnit) != 1 {
		return identity, fmt.Errorf("the certificate has organizational units %q, expected one role", subject.OrganizationalUnit)
	}
	identity = Identity{Name: subject.CommonName, Role: Role(subject.OrganizationalUnit[0]), certificate: certificate}
	if subject.SerialNumber != "" {
		if identity.Generation, err = strconv.ParseUint(subject.SerialNumber, 10, 64); err != nil {
			return identity, fmt.Errorf("the certificate's subject has the serial number %q, expected a generation", subject.SerialNumber)
		}
	}
	return identity, nil
}

// CheckIdentity returns an error if the subject of a verified certificate has been replaced or removed. knownGeneration
// is the highest that the caller has seen for that name. One above c's shows that c is out of date, so c does not judge it.
func (c *Cluster) CheckIdentity(identity Identity, knownGeneration uint64) error {
	generation := c.Generations[identity.Name]
	if identity.Generation > generation && identity.Generation >= knownGeneration {
		return nil
	}
	hosts := slices.Clone(identity.certificate.DNSNames)
	for _, address := range identity.certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	subject := fmt.Sprintf("%s of generation %d on %v", identity.Name, identity.Generation, hosts)
	member, found := c.FindMember(identity.Name)
	switch latest := max(generation, knownGeneration); {
	case !found || member.Role != identity.Role:
		return fmt.Errorf("%s is not a %s of the cluster file", subject, identity.Role)
	case identity.Generation < latest:
		return fmt.Errorf("%s was replaced by generation %d", subject, latest)
	case identity.certificate.VerifyHostname(member.GetHost()) != nil:
		return fmt.Errorf("%s was replaced by the node at %s", subject, member.Address)
	}
	return nil
}

// AdvanceGenerations sets the generations of c to those of previous, plus one for each node that was added, was removed,
// has another address or is in replacedNames. The entry of a removed node stays, for the next node of that name.
func (c *Cluster) AdvanceGenerations(previous *Cluster, replacedNames []string) error {
	addresses, previousAddresses := c.mapAddresses(), previous.mapAddresses()
	for _, name := range replacedNames {
		if addresses[name] == "" {
			return fmt.Errorf("cannot replace %q: expected the name of a node of the cluster file other than a mirror, such as shard-1-2", name)
		}
	}
	generations := maps.Collect(maps.All(previous.Generations))
	for _, name := range slices.Concat(slices.Collect(maps.Keys(addresses)), slices.Collect(maps.Keys(previousAddresses))) {
		if addresses[name] != previousAddresses[name] || slices.Contains(replacedNames, name) {
			generations[name] = previous.Generations[name] + 1
		}
	}
	c.Generations = generations
	return nil
}

// mapAddresses returns the internal address of each node by name. That of a mirror is empty.
func (c *Cluster) mapAddresses() map[string]string {
	addresses := map[string]string{}
	for _, member := range c.ListMembers() {
		addresses[member.Name] = member.Address
	}
	return addresses
}

// checkGenerations keeps an old cluster file from admitting a replaced machine again.
func checkGenerations(problems *checker, c, previous *Cluster) {
	for _, name := range slices.Sorted(maps.Keys(previous.Generations)) {
		problems.require(c.Generations[name] >= previous.Generations[name], "generations."+name, c.Generations[name],
			fmt.Sprintf("at least %d, as in the latest file that mtca init wrote", previous.Generations[name]))
	}
}
