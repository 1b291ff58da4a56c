package main

import (
	"context"
	"encoding/json/v2"
	"fmt"
	"os"

	"heliotrope.example/mtca/internal/sim/greedy"
)

// greedyClientCommand is the child process of "mtca-sim chaos" that chaos.GreedyConfig describes.
type greedyClientCommand struct {
	Config string `arg:""`
}

func (c *greedyClientCommand) Run(ctx context.Context) error {
	var config greedy.Config
	if err := json.Unmarshal([]byte(c.Config), &config); err != nil {
		return err
	}
	counts, err := greedy.Run(ctx, config, os.Stdout)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(counts)
	fmt.Printf("%s\n", encoded)
	return err
}
