package node

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/nodeapi"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/signingkey"
	"heliotrope.example/mtca/mtc"
)

// loadSigningKeys reads the key of a mirror, or those of a sequencer's online CAs. The keys of successors are beside files.signing_key.
func (k *keys) loadSigningKeys(settings *config.Node) error {
	path := settings.Files.SigningKey
	if mirror := settings.Mirror; mirror != nil {
		key, err := loadSigningKey(path, mirror.ID, mirror.PublicKey, "mirror.public_key")
		k.signingKeys = []crypto.Signer{key}
		return err
	}
	listed := settings.Cluster.ListCAs()
	k.signingKeys = make([]crypto.Signer, len(listed))
	var problems []error
	for i, ca := range listed {
		if ca.State != config.CAOnline {
			continue
		}
		var expected config.PublicKey // empty after an error in files.trust
		var err error
		if k.cas != nil {
			expected, err = config.NewPublicKey(k.cas[i].PublicKey())
		}
		if i > 0 {
			path = filepath.Join(filepath.Dir(settings.Files.SigningKey), ca.FormatFileName(config.SigningKeyFile))
		}
		if err == nil {
			k.signingKeys[i], err = loadSigningKey(path, ca.ID, expected, "the CA certificate in "+settings.Files.Trust)
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

func loadSigningKey(path string, id config.ID, expected config.PublicKey, source string) (crypto.Signer, error) {
	key, err := signingkey.Load(path)
	if err != nil {
		return nil, err
	}
	publicKey, err := config.NewPublicKey(key.Public())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if expected != "" && publicKey != expected {
		return nil, fmt.Errorf("%s is not the key of cosigner %s: it does not match %s", path, id, source)
	}
	return key, nil
}

// checkSigningKey returns why the key at an index of signingKeys cannot sign. It returns nil if the role has no key there.
func (k *keys) checkSigningKey(index int) error {
	if index < len(k.signingKeys) {
		if key, isInToken := k.signingKeys[index].(*signingkey.TokenKey); isInToken {
			return key.Err()
		}
	}
	return nil
}

// connectTokens keeps the node logged in to the tokens of its keys until disconnect is called. getID names the cosigner of a key.
func (n *node) connectTokens(getID func(index int) mtc.TrustAnchorID) (disconnect func()) {
	ctx, cancel := context.WithCancel(context.Background())
	for i, signer := range n.keys.signingKeys {
		if key, isInToken := signer.(*signingkey.TokenKey); isInToken {
			go key.Run(ctx, n.logger)
		}
		promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mtca_node_token_failing", Help: "1 while the cosigner's key is in a PKCS #11 token that does not sign.",
			ConstLabels: prometheus.Labels{"node": n.config.Name, "cosigner": getID(i).String()},
		}, func() float64 { return convertToGauge(n.keys.checkSigningKey(i) != nil) })
	}
	return cancel
}

// describeCAs returns nodeapi.Status.CAs.
func (n *node) describeCAs() (statuses []nodeapi.CAStatus) {
	if cluster := n.config.Cluster; cluster == nil || len(cluster.CA.Successors) == 0 {
		return nil
	}
	for i, ca := range n.keys.cas {
		statuses = append(statuses, nodeapi.CAStatus{ID: ca.ID(), IsUsable: ca.IsOnline && n.keys.checkSigningKey(i) == nil})
	}
	return statuses
}

// checkNodesUse returns an error for each node that could not do its part for ca. A version without successors lists no CA.
func (n *node) checkNodesUse(ca *sequencerapi.CA, skipsUnreachable bool) error {
	var problems []error
	for _, status := range n.collectClusterStatus() {
		switch index := int(ca.Index); {
		case status.Role == config.RolePerspective, skipsUnreachable && !status.IsReachable():
		case !status.IsReachable():
			problems = append(problems, fmt.Errorf("%s does not answer: %s", status.Name, status.Reason))
		case index >= len(status.CAs) || status.CAs[index].ID != ca.ID():
			problems = append(problems, fmt.Errorf("%s has not restarted with this CA in its cluster file", status.Name))
		case !status.CAs[index].IsUsable:
			problems = append(problems, fmt.Errorf("%s has this CA in reserve or retired, or its token does not sign", status.Name))
		}
	}
	return errors.Join(problems...)
}
