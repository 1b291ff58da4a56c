// Package archiveapi contains the messages and the client of a wal-archive node.
package archiveapi

import (
	"context"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/walarchive"
)

// callTimeout ends a call to a node whose disk does not respond. A group suspends its archive much earlier.
const callTimeout = 10 * time.Second

// Client is the walarchive.Store of a node.
type Client struct {
	// NodeName is for errors.
	NodeName string
	// BulkCaller has a connection of its own, so that no snapshot, scrub or pruning delays an append.
	Caller, BulkCaller rpc.Caller
}

func callMethod[Request, Reply any](ctx context.Context, c *Client, method *rpc.Method[Request, Reply], request *Request, isUrgent bool) (*Reply, error) {
	caller := c.BulkCaller
	if isUrgent {
		caller = c.Caller
	}
	reply, err := method.CallContext(ctx, caller, request, callTimeout)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.NodeName, err)
	}
	return reply, nil
}

// Create implements walarchive.Store.
func (c *Client) Create(ctx context.Context, incarnation uint64, name string, data []byte) error {
	_, _, err := c.CreateAndList(ctx, incarnation, name, data, 0)
	return err
}

// CreateAndList implements walarchive.ListingCreator.
func (c *Client) CreateAndList(ctx context.Context, incarnation uint64, name string, data []byte, limit int) ([]string, uint64, error) {
	reply, err := callMethod(ctx, c, Create, &CreateRequest{Incarnation: incarnation, Name: name, Data: data, ListLimit: limit}, walarchive.IsLogName(name))
	switch {
	case err != nil:
		return nil, 0, err
	case reply.IsOtherIncarnation:
		return nil, 0, walarchive.ErrIncarnationChanged
	case reply.Exists:
		return nil, 0, walarchive.ErrExists
	}
	return reply.List.Names, reply.List.Incarnation, nil
}

// Get implements walarchive.Store.
func (c *Client) Get(ctx context.Context, name string) ([]byte, error) {
	reply, err := callMethod(ctx, c, Get, &NameRequest{Name: name}, false)
	if err != nil {
		return nil, err
	}
	if !reply.Exists {
		return nil, walarchive.ErrNotFound
	}
	return reply.Data, nil
}

// List implements walarchive.Store.
func (c *Client) List(ctx context.Context, prefix, startAfter string, limit int) ([]string, uint64, error) {
	reply, err := callMethod(ctx, c, List, &ListRequest{Prefix: prefix, StartAfter: startAfter, Limit: limit}, walarchive.IsLogName(prefix))
	if err != nil {
		return nil, 0, err
	}
	return reply.Names, reply.Incarnation, nil
}

// Delete implements walarchive.Store.
func (c *Client) Delete(ctx context.Context, name string) error {
	_, err := callMethod(ctx, c, Delete, &NameRequest{Name: name}, false)
	return err
}
