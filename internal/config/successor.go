package config

import (
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/verify"
)

// CheckSuccessor reports the differences from previous that stored accounts, orders or log entries do not allow.
func (c *Cluster) CheckSuccessor(previous *Cluster) error {
	var problems checker
	requireUnchanged := func(key string, value, previousValue any) {
		problems.require(value == previousValue, key, value, fmt.Sprintf("%v, because it cannot change", previousValue))
	}
	requireUnchanged("development", c.Development, previous.Development)
	requireUnchanged("ca.id", c.CA.ID, previous.CA.ID)
	requireUnchanged("ca.signature_scheme", string(c.CA.SignatureScheme), string(previous.CA.SignatureScheme))
	checkCAChanges(&problems, c, previous)
	requireUnchanged("ca.account_shard_count", c.CA.AccountShardCount, previous.CA.AccountShardCount)
	requireUnchanged("sequencer.initial_log.root", c.Sequencer.InitialLog.Root, previous.Sequencer.InitialLog.Root)
	problems.require(len(c.Shards) >= len(previous.Shards), "number of shards", len(c.Shards),
		fmt.Sprintf("at least %d, because each shard holds issuance records", len(previous.Shards)))
	checkRemovedReplicas(&problems, c, previous)
	checkMirrorIdentities(&problems, c, previous)
	if !c.Development { // The addresses of mtca dev follow --base-port.
		checkReplicaAddresses(&problems, c, previous)
	}
	checkGenerations(&problems, c, previous)
	return problems.getError()
}

// checkReplicaAddresses rejects reordered shards or nodes. A node's name, and with it its data, follows from its position.
func checkReplicaAddresses(problems *checker, c, previous *Cluster) {
	addresses, previousNames := c.mapAddresses(), map[string]string{}
	for _, member := range previous.ListMembers() {
		if member.Address != "" {
			previousNames[strings.ToLower(member.Address)] = member.Name
		}
	}
	for _, member := range c.ListMembers() {
		name, found := previousNames[strings.ToLower(member.Address)]
		if found && !strings.EqualFold(addresses[name], member.Address) { // Check reports a shared address.
			problems.add("%s has the address %s, which belonged to %s: expected all lists in their earlier order, "+
				"and an unused address for a node that moves", member.Name, member.Address, name)
		}
	}
}

// checkKeyFileIsUnchanged rejects a key_file that would have no effect, because the key exists.
func checkKeyFileIsUnchanged(problems *checker, key, path, previousPath string) {
	problems.require(path == "" || path == previousPath, key, path, "no new value, because only a new key is read from there; see docs/operation/keys.md")
}

// checkMirrorIdentities checks that an ID keeps its key (draft, Section 5.3.3), and that the directory of one of the
// operator's own mirrors, which is named by position and contains the key, keeps its ID.
func checkMirrorIdentities(problems *checker, c, previous *Cluster) {
	for index, mirror := range c.Mirrors {
		key := fmt.Sprintf("mirrors[%d]", index+1)
		if before, found := previous.FindMirror(mirror.ID); found && mirror.PublicKey != before.PublicKey {
			problems.add("%s.public_key: mirror %v had another key; a new key needs a new ID", key, mirror.ID)
		} else if found {
			checkKeyFileIsUnchanged(problems, key+".key_file", mirror.KeyFile, before.KeyFile)
		}
		if index < len(previous.Mirrors) && mirror.PublicListen != "" && previous.Mirrors[index].PublicListen != "" {
			problems.require(mirror.ID == previous.Mirrors[index].ID, key+".id", mirror.ID,
				fmt.Sprintf("%v, whose key is in the directory mirror-%d; only append to the list", previous.Mirrors[index].ID, index+1))
		}
	}
}

// CheckTrust reports the settings under which the CA would issue a certificate that relying parties with trust reject.
func (c *Cluster) CheckTrust(trust *verify.Trust) error {
	policy, err := verify.NewPolicy(trust)
	if err != nil {
		return err
	}
	var problems checker
	for _, ca := range c.ListActiveCAs() {
		if trusted := policy.FindCA(ca.ID.TrustAnchorID); trusted == nil {
			problems.require(false, ca.formatKey("ca.", "id"), ca.ID, policy.CA().ID.String()+", as in the CA certificate, or another CA of the trust file")
		} else if !c.Development { // The URL of mtca dev follows --base-port.
			ca.checkNamedURLs(&problems, trusted.CA().PrefixURLs, "the CA certificate names")
		}
	}
	problems.require(c.CA.MirrorQuorum >= trust.Quorum, "ca.mirror_quorum", c.CA.MirrorQuorum,
		fmt.Sprintf("at least %d, which relying parties require", trust.Quorum))
	for index, mirror := range c.Mirrors {
		problems.require(mirror.IsTrustedBy(trust) || !mirror.From.IsZero() || !mirror.Until.IsZero(), fmt.Sprintf("mirrors[%d].id", index+1), mirror.ID,
			"a cosigner that relying parties trust, with the same public key, or a mirror with from or until")
	}
	return problems.getError()
}

// IsTrustedBy reports whether trust has a cosigner with the mirror's ID and key.
func (m Mirror) IsTrustedBy(trust *verify.Trust) bool {
	return slices.ContainsFunc(trust.Cosigners, func(cosigner verify.Cosigner) bool {
		return cosigner.ID == m.ID.TrustAnchorID && slices.Equal(cosigner.PublicKey, m.PublicKey.DER())
	})
}
