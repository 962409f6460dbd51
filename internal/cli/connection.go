package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/auth"
)

// Environment variables that replace flags. There is no flag for the password itself, because
// every user of a machine can read the arguments of a process.
const (
	configVariable   = "LODESTONE_CONFIG"
	addressVariable  = "LODESTONE_ADDRESS"
	userVariable     = "LODESTONE_USER"
	passwordVariable = "LODESTONE_PASSWORD"
)

const pingTimeout = 2 * time.Second

// connectionFlags select a node and credentials for the commands that are clients of a cluster.
type connectionFlags struct {
	configPath, address, user, passwordFile, caFile string
}

func (f *connectionFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.configPath, "config", os.Getenv(configVariable), "cluster file; the first node that answers is used ($"+configVariable+")")
	flags.StringVar(&f.address, "address", os.Getenv(addressVariable), "HTTP host:port or URL of a node, or its name in the cluster file; default 127.0.0.1:8123 ($"+addressVariable+")")
	flags.StringVar(&f.user, "user", os.Getenv(userVariable), "user name ($"+userVariable+")")
	flags.StringVar(&f.passwordFile, "password-file", "", "file that contains the password; default $"+passwordVariable)
	flags.StringVar(&f.caFile, "ca-file", "", "use TLS and trust the certificate authorities in this PEM file")
}

// loadOptions returns the credentials and TLS settings, and the addresses that the flags select: that
// of --address, else every node of the cluster file, else the default.
func (f *connectionFlags) loadOptions() (options client.Options, addresses []string, err error) {
	options = client.Options{User: f.user, Password: os.Getenv(passwordVariable)}
	addresses = []string{cmp.Or(f.address, config.JoinAddress(config.LoopbackHost, config.DefaultHTTPPort))}
	if f.passwordFile != "" {
		password, err := os.ReadFile(f.passwordFile)
		if err != nil {
			return options, nil, fmt.Errorf("--password-file: %w", err)
		}
		options.Password = strings.TrimRight(string(password), "\r\n")
	}
	if f.configPath != "" {
		cluster, err := config.Load(f.configPath)
		if err != nil {
			return options, nil, err
		}
		if options.TLS, err = cluster.LoadClientTLS(); err != nil {
			return options, nil, err
		}
		if node, err := cluster.FindNode(f.address); err == nil {
			addresses = []string{config.JoinAddress(node.Host, node.HTTPPort)}
		} else if f.address == "" {
			addresses = nil
			for _, node := range cluster.BuildTopology().ListNodes() {
				addresses = append(addresses, node.HTTPAddress)
			}
		}
	}
	if f.caFile != "" {
		options.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
		if options.TLS.RootCAs, err = auth.LoadAuthorities(f.caFile); err != nil {
			return options, nil, fmt.Errorf("--ca-file: %w", err)
		}
	}
	return options, addresses, nil
}

// selectNode returns the options for the first selected node that answers a ping.
func (f *connectionFlags) selectNode(ctx context.Context) (client.Options, error) {
	return f.selectProbedNode(ctx, pingNode)
}

func pingNode(ctx context.Context, node *client.Client) error { return node.Ping(ctx) }

// errUnsuitableNode marks a node that has answered a probe, but must not take the command.
var errUnsuitableNode = errors.New("no node that answers can take the command")

// selectProbedNode returns the options for the first selected node for which probe succeeds.
func (f *connectionFlags) selectProbedNode(ctx context.Context, probe func(context.Context, *client.Client) error) (client.Options, error) {
	options, addresses, err := f.loadOptions()
	if err != nil {
		return options, err
	}
	var refusal error
	for _, options.Address = range addresses {
		candidate := client.New(options)
		probeCtx, cancel := context.WithTimeout(ctx, pingTimeout)
		err = probe(probeCtx, candidate)
		cancel()
		candidate.Close()
		if err == nil || ctx.Err() != nil {
			return options, err
		} else if errors.Is(err, errUnsuitableNode) {
			refusal = err
		}
	}
	if refusal != nil {
		return options, refusal
	}
	return options, fmt.Errorf("no node answers (%d tried; --address or --config selects others): %w", len(addresses), err)
}

// postJSON sends request to an operator's endpoint of the first node that answers, and decodes the answer into response.
func (f *connectionFlags) postJSON(ctx context.Context, path string, request, response any) error {
	options, err := f.selectNode(ctx)
	if err != nil {
		return err
	}
	node := client.New(options)
	defer node.Close()
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	answer, err := node.Send(ctx, http.MethodPost, path, http.Header{"Content-Type": {"application/json"}}, bytes.NewReader(body))
	if errors.Is(err, client.ErrUnknownPath) {
		return fmt.Errorf("%w; a node of an earlier release lacks this command, so upgrade every node first", err)
	} else if err != nil {
		return err
	}
	defer answer.Body.Close()
	return json.NewDecoder(answer.Body).Decode(response)
}
