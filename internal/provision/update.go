package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/secretfile"
)

// Update applies a changed cluster file to the directory that Create wrote. It writes the directories of new nodes,
// every node's copy of the cluster file and, for a node that moved or is in replacedNames, its node file and an internal
// certificate of the next generation. It never replaces a signing key. It returns the paths that changed, relative to directory.
func Update(cluster *config.Cluster, directory string, replacedNames ...string) ([]string, error) {
	p, err := openProvisioner(directory)
	if err != nil {
		return nil, err
	}
	previous := p.cluster
	p.cluster, p.previousReplicas = cluster, previous.ListRole(config.RoleSequencer)
	p.hasHadWALArchive = len(previous.WALArchives) > 0
	inheritFixedValues(cluster, previous)
	if err := cluster.PlaceDefaultWALArchive(previous); err != nil {
		return nil, err
	}
	if err := cluster.AdvanceGenerations(previous, replacedNames); err != nil {
		return nil, err
	}
	if err = cluster.CheckSuccessor(previous); err == nil {
		err = p.addCAs(previous)
	}
	if err := errors.Join(err, cluster.CheckTrust(p.trust), cluster.CheckMirrorChanges(previous, time.Now())); err != nil {
		return nil, err
	}
	if cluster.DataRoot != previous.DataRoot {
		return nil, fmt.Errorf("data_root is %q, expected %q, because every node would restart without its data; "+
			"move one stopped node's data at a time, and set data_dir in its node file", cluster.DataRoot, previous.DataRoot)
	}
	// mtca dev updates a stopped cluster, in which no frontend can lag behind another.
	if cluster.CountOrderShards() > len(previous.Shards) && !cluster.Development {
		return nil, fmt.Errorf("shards[%d] is new: add it with standby = true, and remove that key once it runs and all "+
			"frontends have reloaded", len(previous.Shards)+1)
	}
	for _, member := range cluster.ListMembers() {
		if previousMember, found := previous.FindMember(member.Name); found {
			err = p.updateNode(member, previousMember, previous)
		} else if member.Role == config.RoleMirror {
			if err = p.createMirrorKey(member); err == nil {
				err = p.addNode(member)
			}
		} else {
			err = p.addNode(member)
		}
		if err != nil {
			return nil, err
		}
	}
	// The check of the operator's file did not see the values that were completed since.
	if err := errors.Join(cluster.Check(), p.updateTrust()); err != nil {
		return nil, err
	}
	if count := cluster.CountOrderShards(); count < previous.CountOrderShards() && !cluster.Development {
		return nil, fmt.Errorf("shards[%d].standby is true, expected false, because that shard may have orders and rate limit counts, "+
			"and frontends treat an unresponsive standby as empty", count+1)
	}
	return p.finish()
}

// updateTrust publishes the mirror policy once every unexpired certificate satisfies it. The sequencer keeps the
// earlier one, because only the operator knows when relying parties have had the new one for 30 days.
func (p *provisioner) updateTrust() error {
	p.trust.Cosigners = listCosigners(p.cluster, time.Now())
	p.trust.Quorum = max(p.trust.Quorum, len(p.trust.Cosigners)/2+1) // Any two quorums must intersect.
	err := p.addTrust(".")
	for _, member := range p.cluster.ListMembers() {
		if member.Role != config.RoleMirror && member.Role != config.RoleSequencer {
			err = errors.Join(err, p.addTrust(member.Name))
		}
	}
	return err
}

// inheritFixedValues completes cluster as Create completed previous.
func inheritFixedValues(cluster, previous *config.Cluster) {
	cluster.CA.AccountShardCount = cmp.Or(cluster.CA.AccountShardCount, previous.CA.AccountShardCount)
	cluster.CA.PublicKey = previous.CA.PublicKey
	for index := range cluster.Mirrors {
		mirror := &cluster.Mirrors[index]
		previousMirror, _ := previous.FindMirror(mirror.ID)
		mirror.PublicKey = cmp.Or(mirror.PublicKey, previousMirror.PublicKey)
	}
}

func (p *provisioner) updateNode(member, previousMember config.Member, previous *config.Cluster) error {
	if p.cluster.Generations[member.Name] != previous.Generations[member.Name] {
		if err := p.addInternalCertificate(member); err != nil {
			return err
		}
	}
	if member.Role == config.RoleMirror {
		if err := p.addMirroredCertificates(member, previous); err != nil {
			return err
		}
	}
	if member.Role == config.RoleSequencer && (!slices.Equal(listCAStates(p.cluster), listCAStates(previous)) || p.hasOutdatedCAs(member)) {
		if err := p.addSequencerTrust(member); err != nil {
			return err
		}
	}
	node, previousNode := describeNode(p.cluster, member), describeNode(previous, previousMember)
	if p.hasOutdatedPublicCertificate(member, node.Files.PublicCertificate != previousNode.Files.PublicCertificate) {
		if err := p.addPublicCertificate(member); err != nil {
			return err
		}
	}
	isUnchanged := reflect.DeepEqual(node, previousNode)
	if isUnchanged && !removeRetiredPeers(p.cluster, describeNode(p.cluster, member)) {
		return nil // This keeps the operator's comments too.
	}
	merged, err := config.MergeNodeFile(p.getPath(filepath.Join(member.Name, NodeFile)), previousNode, node, p.newCertificateMatcher(member))
	if err != nil || isUnchanged && !removeRetiredPeers(p.cluster, merged) {
		return err
	}
	if len(merged.Storage.SafeToPruneBefore) == 0 && merged.Storage.RetentionDays > 0 { // Earlier versions wrote no limit.
		merged.Storage.SafeToPruneBefore = node.Storage.SafeToPruneBefore
	}
	return p.addNodeFile(member, merged)
}

func listCAStates(cluster *config.Cluster) (states []config.CAState) {
	for _, ca := range cluster.ListCAs() {
		states = append(states, ca.State)
	}
	return states
}

// hasOutdatedPublicCertificate reports whether member has a generated certificate for another host than that of its
// public URL, or has no key although isSchemeChanged. A certificate that the operator supplied is never replaced.
func (p *provisioner) hasOutdatedPublicCertificate(member config.Member, isSchemeChanged bool) bool {
	pair, err := secretfile.ReadKeyPair(p.getPath(filepath.Join(member.Name, publicCertificateFile)), p.getPath(filepath.Join(member.Name, publicKeyFile)))
	if err != nil {
		_, err = os.Lstat(p.getPath(filepath.Join(member.Name, publicKeyFile)))
		return isSchemeChanged && errors.Is(err, fs.ErrNotExist)
	}
	publicURL := getPublicURL(p.cluster, member)
	return publicURL != nil && pair.Leaf.CheckSignatureFrom(p.publicRoot.certificate) == nil && (isSchemeChanged || pair.Leaf.VerifyHostname(publicURL.Hostname()) != nil)
}

// RotationStep is one step of replacing the internal TLS certificates. After each, the operator copies the changed
// files to all nodes and reloads them, so that every node accepts every other node's certificate throughout.
type RotationStep string

const (
	// AddRoot creates a new root, which all nodes trust beside the earlier ones.
	AddRoot RotationStep = "add-root"
	// RenewCertificates gives every node a new key and a certificate from the newest root.
	RenewCertificates RotationStep = "renew"
	// RetireRoots removes all roots but the newest.
	RetireRoots RotationStep = "retire-roots"
)

// RotateInternalTLS performs step in directory and returns the paths that changed, relative to directory.
func RotateInternalTLS(directory string, step RotationStep) ([]string, error) {
	p, err := openProvisioner(directory)
	if err != nil {
		return nil, err
	}
	switch step {
	case AddRoot:
		if err := p.addInternalRoot(); err != nil {
			return nil, err
		}
	case RetireRoots:
		p.internalRoots = encodeCertificate(p.internalRoot.certificate.Raw)
		p.addPublic(rootsRecordFile, p.internalRoots)
	}
	for _, member := range p.cluster.ListMembers() {
		if member.Role == config.RoleMirror {
			continue
		}
		p.addPublic(filepath.Join(member.Name, internalRootsFile), p.internalRoots)
		switch step {
		case RenewCertificates:
			err = p.addInternalCertificate(member)
		case RetireRoots:
			err = p.checkRenewed(member)
		}
		if err != nil {
			return nil, err
		}
	}
	return p.write()
}

// checkRenewed checks that the newest root issued the internal certificate of member.
func (p *provisioner) checkRenewed(member config.Member) error {
	path := p.getPath(filepath.Join(member.Name, internalCertificateFile))
	pair, err := secretfile.ReadKeyPair(path, p.getPath(filepath.Join(member.Name, internalKeyFile)))
	if err != nil {
		return err
	}
	if pair.Leaf.CheckSignatureFrom(p.internalRoot.certificate) != nil {
		return fmt.Errorf("%s depends on a root that would be retired; run the step %s first", path, RenewCertificates)
	}
	return nil
}
