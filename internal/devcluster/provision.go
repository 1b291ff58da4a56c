package devcluster

// Provision creates or adapts the files of a cluster as Run does, but starts no node. options.Directory must be absolute.
func Provision(options Options) (*Endpoints, error) {
	if err := options.Check(); err != nil {
		return nil, err
	}
	return prepareCluster(&options)
}
