package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	"heliotrope.example/mtca/internal/api/nodeapi"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/node/liveconfig"
)

func convertToGauge(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (n *node) registerMetrics() {
	labels := prometheus.Labels{"node": n.config.Name, "role": string(n.config.Role), "group": n.config.Member.Group}
	register := func(name, help string, getValue func() float64) {
		promauto.With(n.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, getValue)
	}
	registerFlag := func(name, help string, isSet func(nodeapi.Status) bool) {
		register(name, help, func() float64 { return convertToGauge(isSet(n.getStatus())) })
	}
	registerFlag("mtca_node_ready", "1 while the node does its job.", func(s nodeapi.Status) bool { return s.Ready })
	registerFlag("mtca_node_leader", "1 while the node leads its Raft group.", func(s nodeapi.Status) bool { return s.Leader })
	registerFlag("mtca_node_reload_failed", "1 if the last reload failed.",
		func(s nodeapi.Status) bool { return s.Configuration.ReloadError != "" })
	registerFlag("mtca_node_restart_required", "1 if the last reload found changes that need a restart.",
		func(s nodeapi.Status) bool { return len(s.Configuration.RestartKeys) > 0 })
	if n.config.Member.Group != "" {
		registerFlag("mtca_node_wal_archive_incomplete", "1 while the node leads a group that runs without its WAL archive.",
			func(s nodeapi.Status) bool { return s.HasIncompleteArchive() })
	}
	if n.keys.SigningKey != nil {
		register("mtca_node_token_failing", "1 while the PKCS #11 token with the node's key does not sign.",
			func() float64 { return convertToGauge(n.keys.DescribeTokenFailure() != "") })
	}
	if n.keys.InternalCertificate != nil || n.keys.PublicCertificate != nil {
		register("mtca_node_tls_expiry_timestamp_seconds", "Earliest expiry of the node's TLS certificates.",
			func() float64 { return float64(n.live.CurrentKeys().GetEarliestExpiry().Unix()) })
	}
	// A scrape calls every node, so only the sequencer's few replicas report. Without them nothing is issued.
	if n.config.Role == config.RoleSequencer {
		n.registry.MustRegister(&healthCollector{live: n.live, collectStatuses: n.collectClusterStatus})
	}
}

var (
	canIssueMetric = prometheus.NewDesc("mtca_cluster_can_issue", "1 if the CA can issue, as this node sees it.", nil, nil)
	healthyMetric  = prometheus.NewDesc("mtca_cluster_healthy", "1 if mtca status lists no problem.", nil, nil)
	mismatchMetric = prometheus.NewDesc("mtca_cluster_configuration_mismatch", "1 if nodes run different configurations.", nil, nil)
	retiredMetric  = prometheus.NewDesc("mtca_cluster_retired_group", "1 if the group is the sequencer of a retired CA.", []string{"group"}, nil)
)

// healthCollector assesses the cluster at each scrape.
type healthCollector struct {
	live            *liveconfig.Store
	collectStatuses func() []nodeapi.Status
	assessments     singleflight.Group // Concurrent scrapes share one round of calls.
}

// Describe implements prometheus.Collector.
func (c *healthCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- canIssueMetric
	descriptions <- healthyMetric
	descriptions <- mismatchMetric
	descriptions <- retiredMetric
}

// Collect implements prometheus.Collector.
func (c *healthCollector) Collect(metrics chan<- prometheus.Metric) {
	result, _, _ := c.assessments.Do("", func() (any, error) { return nodeapi.AssessHealth(c.collectStatuses()), nil })
	health := result.(*nodeapi.Health)
	send := func(description *prometheus.Desc, value bool, labelValues ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, convertToGauge(value), labelValues...)
	}
	send(canIssueMetric, health.CanIssue())
	send(healthyMetric, len(health.Problems) == 0)
	send(mismatchMetric, health.HasConfigurationMismatch)
	for _, ca := range c.live.Current().Cluster.ListCAs() {
		send(retiredMetric, ca.State == config.CARetired, ca.FormatName(string(config.RoleSequencer)))
	}
}
