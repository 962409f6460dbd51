package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// FinalizePath is the path that `lodestone upgrade finalize` calls.
const FinalizePath = "/api/upgrade/finalize"

const (
	finalizeTimeout = time.Minute
	// maxListedBlockerCount bounds the nodes that a refusal names.
	maxListedBlockerCount = 10
)

// FinalizeRequest is the body of a POST to FinalizePath.
type FinalizeRequest struct {
	// AssumeLost names the nodes that need not answer.
	AssumeLost []string `json:"assume_lost,omitempty"`
}

// FinalizeResponse is the answer to a FinalizeRequest.
type FinalizeResponse struct {
	PreviousFormatVersion clusterformat.Version `json:"previous_format_version"` // The lowest of the nodes.
	FormatVersion         clusterformat.Version `json:"format_version"`
}

type exclusionRequest struct {
	// FormatVersion is the one that the caller is finalizing. v0.4 sends none.
	FormatVersion clusterformat.Version `cbor:"1,keyasint"`
}

var excludePreviousReleaseMethod = peer.NewMethod[exclusionRequest, struct{}]("admin.exclude_previous_release")

// handleExcludePreviousRelease refuses a caller of that release: it has not checked that all nodes run this one, so a rollback must stay possible.
func (h *Handler) handleExcludePreviousRelease(_ context.Context, request *exclusionRequest) (*struct{}, error) {
	if request.FormatVersion < clusterformat.Current {
		return nil, errcode.New(errcode.BadArguments, "the node that has received the command runs an earlier release than %s, "+
			"which can still be rolled back; upgrade every node first", h.config.NodeName)
	}
	return nil, h.config.Host.ExcludePreviousRelease()
}

func (h *Handler) serveFinalize(w http.ResponseWriter, r *http.Request) {
	var request FinalizeRequest
	if err := decodeRequest(w, r, &request); err != nil {
		writeError(w, err)
		return
	}
	h.config.Logger.Info("finalization of the upgrade requested", "assume_lost", request.AssumeLost)
	ctx, cancel := context.WithTimeout(r.Context(), finalizeTimeout)
	defer cancel()
	response, err := h.finalizeUpgrade(ctx, request)
	if err != nil {
		writeError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(response) // A failure means that the client has gone.
}

// finalizeUpgrade changes nothing until every node has shown that it runs this release. It then excludes the previous release
// from every data directory, and only then commits the version, so no node of that release can meet a new field.
func (h *Handler) finalizeUpgrade(ctx context.Context, request FinalizeRequest) (*FinalizeResponse, error) {
	cluster := h.config.Topology.Clone()
	reports := collectReports(ctx, h.config.PeerClient, cluster, h.config.NodeName)
	nodes, err := listFinalizedNodes(cluster, reports, request.AssumeLost)
	if err != nil {
		return nil, err
	}
	errs := wait.RunAll(reportConcurrency, len(nodes), func(index int) error {
		_, err := excludePreviousReleaseMethod.Call(ctx, h.config.PeerClient, nodes[index], &exclusionRequest{FormatVersion: clusterformat.Current})
		return err
	})
	for index, failure := range errs {
		if failure != nil {
			err = fmt.Errorf("%s has not excluded the previous release from its data directory: %w", nodes[index], failure)
		}
	}
	if err == nil {
		err = h.config.Catalog.RaiseFormatVersion(ctx, clusterformat.Current)
	}
	if err != nil {
		return nil, errcode.New(errcode.Unfinished, "the finalization has begun, so roll no node back, and repeat the command: %w", err)
	}
	return &FinalizeResponse{PreviousFormatVersion: getLowestFormatVersion(reports), FormatVersion: clusterformat.Current}, nil
}

// listFinalizedNodes returns the names of the nodes that have answered, or an error if any node prevents the finalization.
func listFinalizedNodes(cluster *topology.Topology, reports map[string]*nodeReport, assumedLost []string) (names []string, err error) {
	for _, name := range assumedLost {
		if reports[name] == nil {
			return nil, errcode.New(errcode.BadArguments, "assume lost: the configuration has no node %q", name)
		}
	}
	var blockers []string
	for _, node := range cluster.ListNodes() {
		switch report := reports[node.Name]; {
		case report.Error != "" && slices.Contains(assumedLost, node.Name):
		case report.Error != "":
			blockers = append(blockers, fmt.Sprintf("%s does not answer (start it, or name it with --assume-lost): %s", node.Name, report.Error))
		case report.LinkError != "":
			blockers = append(blockers, report.LinkError)
		case report.MaxFormatVersion < clusterformat.Current:
			blockers = append(blockers, fmt.Sprintf("%s runs the earlier release %s", node.Name, report.Version))
		case report.ShardCount != cluster.GetShardCount():
			blockers = append(blockers, fmt.Sprintf("the cluster file of %s has %d shards, expected %d", node.Name, report.ShardCount, cluster.GetShardCount()))
		default:
			names = append(names, node.Name)
		}
	}
	if len(blockers) > maxListedBlockerCount {
		blockers = append(blockers[:maxListedBlockerCount], fmt.Sprintf("and %d more nodes", len(blockers)-maxListedBlockerCount))
	}
	if blockers != nil {
		return nil, errcode.New(errcode.BadArguments, "the upgrade was not finalized: %s", strings.Join(blockers, "; "))
	}
	return names, nil
}

// getLowestFormatVersion returns the lowest version of the nodes that have answered. The previous release reports none.
func getLowestFormatVersion(reports map[string]*nodeReport) clusterformat.Version {
	lowest := clusterformat.Current
	for _, report := range reports {
		if report.Error == "" {
			lowest = min(lowest, max(report.FormatVersion, clusterformat.Version3))
		}
	}
	return lowest
}
