package validation

import "slices"

// ProbeResolvers returns the addresses of the usable resolvers, by whether they respond. It takes at most 2 seconds.
func (v *Validator) ProbeResolvers() (responsive, unresponsive []string) { return v.resolver.Probe() }

// HasQuorumWithout reports whether a check can be corroborated without the perspectives called names.
func (v *Validator) HasQuorumWithout(names []string) bool {
	all := *v.perspectives.Load()
	available := slices.DeleteFunc(slices.Clone(all), func(perspective Perspective) bool { return slices.Contains(names, perspective.Name) })
	return len(all) == 0 || hasQuorum(available, len(all))
}
