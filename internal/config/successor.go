package config

import (
	"fmt"
	"slices"

	"heliotrope.example/mtca/verify"
)

// CheckSuccessor reports the differences from previous that stored accounts, orders or log entries do not allow.
func (c *Cluster) CheckSuccessor(previous *Cluster) error {
	var problems checker
	requireUnchanged := func(key string, value, previousValue any) {
		problems.require(value == previousValue, key, value, fmt.Sprintf("%v, because it cannot change", previousValue))
	}
	requireUnchanged("ca.id", c.CA.ID, previous.CA.ID)
	requireUnchanged("ca.signature_scheme", string(c.CA.SignatureScheme), string(previous.CA.SignatureScheme))
	requireUnchanged("ca.account_shard_count", c.CA.AccountShardCount, previous.CA.AccountShardCount)
	requireUnchanged("sequencer.initial_log.root", c.Sequencer.InitialLog.Root, previous.Sequencer.InitialLog.Root)
	requireUnchanged("number of sequencer.replicas", len(c.Sequencer.Replicas), len(previous.Sequencer.Replicas))
	problems.require(len(c.Shards) >= len(previous.Shards), "number of shards", len(c.Shards),
		fmt.Sprintf("at least %d, because each shard holds issuance records", len(previous.Shards)))
	for index := range min(len(c.Shards), len(previous.Shards)) {
		requireUnchanged(fmt.Sprintf("number of shards[%d].replicas", index+1),
			len(c.Shards[index].Replicas), len(previous.Shards[index].Replicas))
	}
	c.checkMirrorIdentities(&problems, previous)
	return problems.getError()
}

// checkMirrorIdentities checks that an ID keeps its key (draft, Section 5.3.3), and that the directory of one of the
// operator's own mirrors, which is named by position and holds the key, keeps its ID.
func (c *Cluster) checkMirrorIdentities(problems *checker, previous *Cluster) {
	for index, mirror := range c.Mirrors {
		key := fmt.Sprintf("mirrors[%d]", index+1)
		if before, found := previous.FindMirror(mirror.ID); found && mirror.PublicKey != before.PublicKey {
			problems.add("%s.public_key: mirror %v had another key; a new key needs a new ID", key, mirror.ID)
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
	problems.require(c.CA.ID.TrustAnchorID == policy.CA().ID, "ca.id", c.CA.ID, policy.CA().ID.String()+", as in the CA certificate")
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
