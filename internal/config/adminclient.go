package config

import (
	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/secretfile"
)

// NewAdminClient returns a client for the node, on this machine, whose node file is at path.
func NewAdminClient(path string) (*admin.Client, error) {
	settings, err := LoadNodeFile(path) // The node must learn of a reload with a corrupt cluster file.
	if err != nil {
		return nil, err
	}
	token, err := secretfile.ReadToken(settings.Files.AdminToken)
	if err != nil {
		return nil, err
	}
	return &admin.Client{URL: settings.GetStatusBaseURL(), Token: token}, nil
}
