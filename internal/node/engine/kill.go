package engine

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/sql"
)

type killRequest struct {
	ProcessID string
	Wait      bool
	// RequiredUser, if not empty, limits the request to a process of that user.
	RequiredUser string `cbor:",omitempty"`
}

var killMethod = peer.NewMethod[killRequest, struct{}]("engine.kill")

func (e *Engine) handleKill(ctx context.Context, request *killRequest) (*struct{}, error) {
	if p := e.processes.find(request.ProcessID); p != nil && (request.RequiredUser == "" || request.RequiredUser == p.user) {
		p.isKilled.Store(true)
		p.cancel()
		if request.Wait {
			select {
			case <-p.done:
			case <-ctx.Done():
			}
		}
	}
	return &struct{}{}, ctx.Err()
}

// killTarget is a row of the result of KILL QUERY.
type killTarget struct {
	hostName, processID, queryID, user, text string
}

// killTargets collects the result of the query that findKillTargets runs.
type killTargets []killTarget

func (*killTargets) WriteHeader([]column.Field) error { return nil }

func (*killTargets) WriteTotals(*column.Block) error { return nil }

func (t *killTargets) WriteBlock(block *column.Block) error {
	for row := range block.RowCount {
		get := func(index int) string { return string(block.Vectors[index].(column.StringVector).Get(row)) }
		*t = append(*t, killTarget{get(0), get(1), get(2), get(3), get(4)})
	}
	return nil
}

func (x *execution) findKillTargets(ctx context.Context, statement *sql.KillQuery) (killTargets, error) {
	columnNames := []string{"host_name", "process_id", "query_id", "user", "query"}
	var hiddenName string
	sql.Walk(statement.Where, func(e sql.Expression) bool {
		if alias, isAlias := e.(*sql.Alias); isAlias && slices.Contains(columnNames, alias.Name) {
			hiddenName = alias.Name
		}
		return true
	})
	if hiddenName != "" {
		return nil, errcode.New(errcode.BadArguments, "the alias %s in the condition of KILL QUERY hides a column of system.processes", hiddenName)
	}
	isOther := sql.NewCall("notEquals", sql.NewIdentifier("process_id"), &sql.Literal{Value: x.process.id})
	search := selectFromSystem("processes", sql.And(isOther, statement.Where), columnNames...)
	if statement.Cluster != "" {
		search.From = &sql.TableSource{Function: sql.NewCall("clusterAllReplicas",
			&sql.Literal{Value: x.config.Topology.ClusterName}, sql.NewIdentifier("system", "processes"))}
	}
	var targets killTargets
	_, err := x.executor.Run(ctx, x.newRequest(search), &targets)
	return targets, err
}

func (x *execution) killQueries(ctx context.Context, statement *sql.KillQuery) error {
	targets, err := x.findKillTargets(ctx, statement)
	if err != nil {
		return err
	}
	status := "unknown_status"
	if !statement.Test {
		if status = "waiting"; statement.Sync {
			status = "finished"
		}
		for _, target := range targets {
			request := &killRequest{ProcessID: target.processID, Wait: statement.Sync}
			if x.session.User.Role < auth.Admin {
				request.RequiredUser = x.session.User.Name
			}
			if _, err := killMethod.Call(ctx, x.config.PeerClient, target.hostName, request); err != nil {
				return err
			}
		}
	}
	return writeRows(x, targets,
		stringColumn("kill_status", constant[killTarget](status)),
		stringColumn("query_id", func(t killTarget) string { return t.queryID }),
		stringColumn("user", func(t killTarget) string { return t.user }),
		stringColumn("query", func(t killTarget) string { return t.text }),
	)
}
