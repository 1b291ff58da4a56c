package roles

import (
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/validation"
)

func (e *Environment) newValidationConfig() validation.Config {
	cluster := e.Config.Cluster
	return validation.Config{
		Resolvers:              cluster.Validation.Resolvers,
		RequireDNSSEC:          !cluster.Development,
		AllowIsolatedResolvers: !cluster.Policy.IsPublic(),
		RequireIPv6:            cluster.RequiresIPv6(),
		CAAIdentities:          cluster.ACME.ListCAAIdentities(),
		AllowedRanges:          cluster.Validation.AllowedRanges,
		HTTPPort:               cluster.Validation.HTTP01Port,
		TLSPort:                cluster.Validation.TLSPort,
		MaxConcurrent:          cluster.Validation.MaxConcurrent,
		Clock:                  e.Loop,
		Logger:                 e.Logger,
		Registerer:             e.Registry,
	}
}

// newValidator returns a frontend's validator, which consults every perspective of the cluster file.
func (e *Environment) newValidator() (*validation.Validator, error) {
	settings := e.newValidationConfig()
	settings.Perspectives = e.listPerspectives(e.Config.Cluster)
	return validation.New(settings)
}

func (e *Environment) listPerspectives(cluster *config.Cluster) (perspectives []validation.Perspective) {
	for index, member := range cluster.ListRole(config.RolePerspective) {
		perspectives = append(perspectives, validation.Perspective{Name: member.Name, Registry: cluster.Perspectives[index].Registry, Caller: e.Network.GetCaller(member)})
	}
	return perspectives
}

func (e *Environment) startPerspective() (*Role, error) {
	settings := e.newValidationConfig()
	settings.Resolvers = e.Config.Cluster.Perspectives[e.Config.Member.Number-1].Resolvers
	validator, err := validation.New(settings)
	if err != nil {
		return nil, err
	}
	validator.ServePerspective(e.Network.Mux)
	dependencies := e.startDependencyMonitor(validator, nil)
	return &Role{
		GetStatus: dependencies.getStatus,
		Close: func() error {
			dependencies.stop()
			validator.Close()
			return nil
		},
	}, nil
}
