package config

import (
	"fmt"
	"reflect"
)

// MergeReloaded returns the settings that are in effect after a node that runs with n has reloaded next, and the changed
// keys that await a restart. The combination must be valid, which does not follow from both being so.
func (n *Node) MergeReloaded(next *Node, isReloadable func(key string) bool) (merged *Node, restartKeys []string, err error) {
	merged = mergeKeys(*n, next, isReloadable)
	merged.Member, restartKeys = next.Member, ListChangedKeys(merged, next)
	merged.CosignerList = next.CosignerList
	if next.Cluster == nil {
		return merged, restartKeys, nil
	}
	// The running validator of a private CA must not validate public names.
	becomesPublic := !n.Cluster.Policy.IsPublic() && next.Cluster.Policy.IsPublic()
	merged.Cluster = mergeKeys(*n.Cluster, next.Cluster, func(key string) bool {
		return isReloadable(key) && (key != "policy.allowed_suffixes" || !becomesPublic)
	})
	merged.Cluster.keepFurtherLogs(n.Cluster)
	restartKeys = append(restartKeys, ListChangedKeys(merged.Cluster, next.Cluster)...)
	if err := merged.Cluster.Check(); err != nil {
		return nil, nil, fmt.Errorf("restart the node, because the changes are valid only together with those of %v: %w", restartKeys, err)
	}
	return merged, restartKeys, nil
}

// mergeKeys returns base with the values that source has for the selected keys.
func mergeKeys[T Cluster | Node](base T, source *T, isSelected func(key string) bool) *T {
	visitChangedKeys("", reflect.ValueOf(&base).Elem(), reflect.ValueOf(*source), func(key string, target, value reflect.Value) {
		if isSelected(key) {
			target.Set(value)
		}
	})
	return &base
}
