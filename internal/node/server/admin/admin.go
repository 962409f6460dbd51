// Package admin serves a node's operator endpoints: health checks, metrics, profiles, the cluster status
// as JSON and as a page, and restore. Any node answers for the whole cluster by asking the others, and
// none of that needs etcd.
package admin

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/config/coordinator"
	"lodestone.example/lodestone.git/internal/foundation/clientconn"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/httpwire"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/kafka"
)

// The paths that the commands call.
const (
	StatusPath  = "/api/status"
	RestorePath = "/api/restore"
)

const maxRequestBytes = 1 << 20

// writeTimeout bounds a response other than a restore's or a profile.
const writeTimeout = 5 * time.Minute

//go:embed page
var pageFiles embed.FS

// Config configures a Handler.
type Config struct {
	Topology      *topology.Topology
	NodeName      string
	RestoreMode   string
	Authenticator *auth.Authenticator
	PeerClient    *peer.Client
	PeerServer    *peer.Server
	Catalog       *catalog.Catalog
	Host          *replica.Host
	Shards        *shard.Client
	// CheckCoordinators reports on the coordination service, within a few seconds.
	CheckCoordinators func(context.Context, coordinator.HashInterval) []coordinator.MemberStatus
	ListKafkaStatuses func() []kafka.Status
	Logger            *slog.Logger
}

// Handler serves every HTTP path of a node other than the ClickHouse interface.
type Handler struct {
	config     Config
	mux        *http.ServeMux
	startTime  time.Time
	isDraining atomic.Bool

	statusMutex sync.Mutex // Held during a collection, so that concurrent viewers share it.
	status      *ClusterStatus
}

// New returns a handler, and registers its peer method and its metrics.
func New(config Config) *Handler {
	h := &Handler{config: config, mux: http.NewServeMux(), startTime: time.Now()}
	reportMethod.Handle(config.PeerServer, h.handleReport)
	catalogProblemsMethod.Handle(config.PeerServer, h.handleCatalogProblems)
	excludePreviousReleaseMethod.Handle(config.PeerServer, h.handleExcludePreviousRelease)
	handleReportRelays(config.PeerServer, config.PeerClient, config.Host.HasLinkTo)
	prometheus.MustRegister(groupCollector{handler: h})

	// Load balancers send no credentials, and these two reveal nothing.
	h.mux.HandleFunc("GET /health/live", func(w http.ResponseWriter, _ *http.Request) { writeHealth(w, nil) })
	h.mux.HandleFunc("GET /health/ready", func(w http.ResponseWriter, _ *http.Request) { writeHealth(w, h.checkReady()) })

	h.addRoute("GET /health/catalog", auth.ReadOnly, func(w http.ResponseWriter, _ *http.Request) { writeHealth(w, h.checkCatalog()) })
	h.addRoute("GET /metrics", auth.ReadOnly, promhttp.Handler().ServeHTTP)
	h.addRoute("GET "+StatusPath, auth.ReadOnly, h.serveStatus)
	for path, name := range map[string]string{"/status": "status.html", "/status.css": "status.css", "/status.js": "status.js"} {
		h.addRoute("GET "+path, auth.ReadOnly, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, pageFiles, "page/"+name) })
	}
	h.addRoute("POST "+RestorePath, auth.Admin, h.serveRestore)
	h.addRoute("POST "+SalvagePath, auth.Admin, h.serveSalvage)
	h.addRoute("POST "+MembersPath, auth.Admin, h.serveMembers)
	h.addRoute("POST "+FinalizePath, auth.Admin, h.serveFinalize)
	h.addRoute("GET /debug/pprof/", auth.Admin, pprof.Index)
	h.addRoute("GET /debug/pprof/profile", auth.Admin, pprof.Profile)
	h.addRoute("GET /debug/pprof/trace", auth.Admin, pprof.Trace)
	return h
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	h.mux.ServeHTTP(w, r)
}

// MarkDraining makes the readiness check fail from now on.
func (h *Handler) MarkDraining() { h.isDraining.Store(true) }

func (h *Handler) addRoute(pattern string, role auth.Role, serve http.HandlerFunc) {
	h.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		user, err := h.config.Authenticator.AuthenticateRequest(r)
		writeDeadline := time.Now().Add(writeTimeout)
		if err == nil && role == auth.Admin && user.Role == auth.Admin {
			writeDeadline = time.Time{} // A restore or a profile can take any time.
		}
		_ = http.NewResponseController(w).SetWriteDeadline(writeDeadline) // On a closed connection the write fails too.
		if err == nil {
			err = user.RequireRole(role, pattern)
		}
		if err != nil {
			writeError(w, err)
			return
		}
		defer clientconn.BeginRequest(r.Context())()
		serve(w, r)
	})
}

// checkReady does not depend on etcd or on other nodes: during such an outage every node still serves
// reads, and a load balancer must not remove them all.
func (h *Handler) checkReady() error {
	if h.isDraining.Load() {
		return errcode.New(errcode.NetworkError, "the node is shutting down")
	}
	if h.config.Host.IsDiskStalled() {
		return errcode.New(errcode.NetworkError, "the disk of the node is stalled")
	}
	return nil
}

func (h *Handler) checkCatalog() error {
	if h.config.Catalog.IsAbandoned() {
		return errcode.New(errcode.TableIsReadOnly, "the catalog of this node has DDL that was given up")
	}
	if !h.config.Catalog.IsReady() {
		return errcode.New(errcode.TableIsReadOnly, "the node has not confirmed the catalog since it started")
	}
	return nil
}

// decodeRequest reads the JSON body of a command, and refuses a field that request lacks.
func decodeRequest(w http.ResponseWriter, r *http.Request, request any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil {
		return errcode.New(errcode.BadArguments, "decode the request to %s: %w", r.URL.Path, err)
	}
	return nil
}

func writeHealth(w http.ResponseWriter, err error) {
	if err != nil {
		writeError(w, err)
		return
	}
	_, _ = io.WriteString(w, "Ok.\n")
}

func writeError(w http.ResponseWriter, err error) {
	status := errcode.Get(err).HTTPStatus()
	if errcode.Is(err, errcode.AuthenticationFailed) {
		// Makes a browser ask for the password.
		w.Header().Set("WWW-Authenticate", `Basic realm="Lodestone", charset="UTF-8"`)
		status = http.StatusUnauthorized
	}
	http.Error(w, httpwire.FormatError(err), status)
}

func (h *Handler) serveStatus(w http.ResponseWriter, r *http.Request) {
	status := h.getStatus(context.WithoutCancel(r.Context()))
	w.Header().Set("Content-Type", "application/json")
	if err := json.NewEncoder(w).Encode(status); err != nil && !errors.Is(r.Context().Err(), context.Canceled) {
		h.config.Logger.Debug("send cluster status", "error", err)
	}
}
