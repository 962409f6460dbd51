package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/reference"
	"lodestone.example/lodestone.git/internal/config"
)

// systems is one shard of Lodestone, with three replicas and three coordinators, and one ClickHouse.
// Both inherit the CPU affinity of this process, and only one of them works at a time.
type systems struct {
	cluster    *localcluster.Cluster
	nodes      []*client.Client
	clickHouse *reference.Engine
}

// startSystems starts both in env.directory. nodeCores is the GOMAXPROCS of a node.
func startSystems(ctx context.Context, env environment, nodeCores int) (*systems, error) {
	clickHouse, err := reference.Start(ctx, filepath.Join(env.directory, "clickhouse"))
	if err != nil {
		return nil, err
	}
	s := &systems{clickHouse: clickHouse}
	err = s.startCluster(ctx, localcluster.Options{
		Binary: env.binary, Directory: filepath.Join(env.directory, "lodestone"), NodeCores: nodeCores, BasePort: env.basePort,
		Configure: func(c *config.Config) {
			c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: backupDirectoryName}}
		},
	})
	if err != nil {
		return nil, errors.Join(err, clickHouse.Close())
	}
	err = s.configureClickHouse("async_insert = 0", "use_query_cache = 0", "use_query_condition_cache = 0",
		"database_atomic_wait_for_drop_and_detach_synchronously = 1", fmt.Sprint("max_threads = ", runtime.NumCPU()))
	if err == nil {
		err = s.runOnBoth(ctx, "CREATE DATABASE IF NOT EXISTS ads")
	}
	if err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

// startCluster starts Lodestone alone.
func (s *systems) startCluster(ctx context.Context, options localcluster.Options) (err error) {
	if s.cluster, err = localcluster.Start(ctx, options); err != nil {
		return err
	}
	for _, node := range s.cluster.Nodes {
		s.nodes = append(s.nodes, client.New(node.ClientOptions))
	}
	return nil
}

func (s *systems) stop() {
	s.cluster.Stop()
	_ = s.clickHouse.Close() // The measurements are complete.
}

func (s *systems) configureClickHouse(assignments ...string) error {
	for _, assignment := range assignments {
		if _, err := s.clickHouse.Query("SET " + assignment); err != nil {
			return err
		}
	}
	return nil
}

// execute runs request on a node, and retries while the cluster starts or sheds load.
func (s *systems) execute(ctx context.Context, nodeIndex int, request client.Request) (result client.Result, err error) {
	result, err = s.nodes[nodeIndex%len(s.nodes)].ExecuteWithRetries(ctx, client.RetryPolicy{Timeout: 2 * time.Minute}, request)
	if err != nil {
		err = fmt.Errorf("run %.80q on Lodestone: %w", request.Query, err)
	}
	return result, err
}

func (s *systems) queryLodestone(ctx context.Context, statement string) (string, error) {
	result, err := s.execute(ctx, 0, client.Request{Query: statement})
	return result.Text(), err
}

func (s *systems) queryBoth(ctx context.Context, statement string) (lodestoneAnswer, clickHouseAnswer string, err error) {
	if lodestoneAnswer, err = s.queryLodestone(ctx, statement); err != nil {
		return "", "", err
	}
	if clickHouseAnswer, err = s.clickHouse.Query(statement); err != nil {
		return "", "", fmt.Errorf("run %.80q on ClickHouse: %w", statement, err)
	}
	return lodestoneAnswer, clickHouseAnswer, nil
}

func (s *systems) runOnBoth(ctx context.Context, statement string) error {
	_, _, err := s.queryBoth(ctx, statement)
	return err
}

// createTable creates ads.<name> on both.
func (s *systems) createTable(ctx context.Context, name, columns, keys string) error {
	statement := fmt.Sprintf("CREATE TABLE ads.%s %s ENGINE = MergeTree %s", name, columns, keys)
	if _, err := s.queryLodestone(ctx, statement); err != nil {
		return err
	}
	_, err := s.clickHouse.Query(statement + " SETTINGS fsync_after_insert = 1, fsync_part_directory = 1, old_parts_lifetime = 1")
	return err
}

// runOnReplicas runs statement on each of Lodestone's nodes, and returns the answers.
func (s *systems) runOnReplicas(ctx context.Context, statement string) (answers []string, err error) {
	for index := range s.nodes {
		result, err := s.execute(ctx, index, client.Request{Query: statement})
		if err != nil {
			return nil, err
		}
		answers = append(answers, result.Text())
	}
	return answers, nil
}

// storage describes the active parts of the database ads on one replica.
type storage struct{ partCount, rowCount, sizeBytes int64 }

func (s storage) getBytesPerRow() float64 { return float64(s.sizeBytes) / float64(s.rowCount) }

func (s *systems) measureStorage(ctx context.Context) (lodestone, clickHouse storage, err error) {
	lodestoneAnswer, clickHouseAnswer, err := s.queryBoth(ctx,
		"SELECT count(), sum(rows), sum(bytes_on_disk) FROM system.parts WHERE database = 'ads' AND active")
	if err == nil {
		_, err = fmt.Sscan(lodestoneAnswer+" "+clickHouseAnswer, &lodestone.partCount, &lodestone.rowCount, &lodestone.sizeBytes,
			&clickHouse.partCount, &clickHouse.rowCount, &clickHouse.sizeBytes)
	}
	return lodestone, clickHouse, err
}
