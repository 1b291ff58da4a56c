package validation

import (
	"slices"

	"heliotrope.example/mtca/internal/validation/resolver"
)

// ListResolvers returns the addresses of the configured resolvers, by the result of their latest probe.
func (v *Validator) ListResolvers() map[resolver.State][]string { return v.resolver.ListServers() }

// HasQuorumWithout reports whether a check can be corroborated without the perspectives called names.
func (v *Validator) HasQuorumWithout(names []string) bool {
	all := *v.perspectives.Load()
	available := slices.DeleteFunc(slices.Clone(all), func(perspective Perspective) bool { return slices.Contains(names, perspective.Name) })
	return len(all) == 0 || hasQuorum(available, len(all))
}
