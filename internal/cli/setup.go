package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/config/auth"
	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

type initFlags struct {
	directory, clusterName, restore, listenHost string
	nodeHosts, coordinatorHosts                 []string
	coordinatorCount                            int
	hasPlaintextClients                         bool
}

func newInitCommand() *cobra.Command {
	var options initFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Generate the cluster file, certificates and users of a new cluster",
		Example: "  lodestone init --dir production --nodes db1,db2,db3 --coordinators etcd1,etcd2,etcd3\n" +
			"  lodestone init --dir production --nodes db1@a,db2@a,db3@b,db4@b,db5@c,db6@c --coordinators etcd1@a,etcd2@b,etcd3@c",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := options.generateCluster()
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), `Wrote %s.
Copy lodestone.toml, ca.crt, member.crt and member.key to one directory on every machine.
Keep ca.key and the files admin.password, writer.password and reader.password off them.
On each machine, run the process that the file assigns to it:
  lodestone coordinator --config lodestone.toml --name c1 --data-dir DIRECTORY
  lodestone server --config lodestone.toml --name s1r1 --data-dir DIRECTORY
`, path)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "", "directory to write to; it must be absent or empty")
	flags.StringSliceVar(&options.nodeHosts, "nodes", nil, "HOST or HOST@ZONE of each storage node; a shard gets three zones, or else three consecutive hosts; a repeated host gets other ports")
	flags.StringSliceVar(&options.coordinatorHosts, "coordinators", nil, "HOST or HOST@ZONE of 1 to 5 coordinators")
	flags.IntVar(&options.coordinatorCount, "coordinator-count", 0, "use only this many of --coordinators, from each zone in turn; by default all")
	flags.StringVar(&options.clusterName, "cluster-name", "main", "name for ON CLUSTER and for the registry's prefix")
	flags.StringVar(&options.restore, "restore", config.RestoreAuto, "who restores a damaged registry: auto or manual")
	flags.StringVar(&options.listenHost, "listen-host", "", "address that every process binds, such as 0.0.0.0; by default its own host")
	flags.BoolVar(&options.hasPlaintextClients, "plaintext-clients", false, "serve clients without TLS; traffic between processes stays encrypted")
	for _, name := range []string{"dir", "nodes", "coordinators"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}

// portStride separates the ports of processes that share a host.
const portStride = 10

func (f *initFlags) generateCluster() (path string, err error) {
	if len(f.nodeHosts)%topology.ReplicaCount != 0 {
		return "", fmt.Errorf("--nodes lists %d hosts, expected a multiple of %d", len(f.nodeHosts), topology.ReplicaCount)
	}
	if entries, _ := os.ReadDir(f.directory); len(entries) > 0 {
		return "", fmt.Errorf("--dir %s is not empty; new credentials would replace those of a running cluster", f.directory)
	}
	cluster := config.New(f.directory)
	cluster.GenerateClusterID()
	cluster.ClusterName, cluster.Restore, cluster.ListenHost = f.clusterName, f.restore, f.listenHost
	if err := f.appendProcesses(cluster); err != nil {
		return "", err
	}
	if err := durable.CreateLocalDirectory(f.directory, 0o700); err != nil {
		return "", err
	}
	if err = errors.Join(cluster.GenerateCertificates(), cluster.GenerateUsers()); err == nil {
		cluster.TLS.PlaintextClients = f.hasPlaintextClients
		path, err = cluster.Save()
	}
	if err == nil {
		err = checkZones(cluster)
	}
	if err != nil {
		// The directory was empty, so everything in it is from this attempt.
		entries, _ := os.ReadDir(f.directory)
		for _, entry := range entries {
			_ = os.Remove(cluster.ResolvePath(entry.Name()))
		}
	}
	return path, err
}

func (f *initFlags) appendProcesses(cluster *config.Config) error {
	if f.coordinatorCount < 0 || f.coordinatorCount > len(f.coordinatorHosts) {
		return fmt.Errorf("--coordinator-count is %d, expected 1 to %d, the length of --coordinators", f.coordinatorCount, len(f.coordinatorHosts))
	}
	nodeMachines, err := config.SpreadReplicas(config.ParseMachines(f.nodeHosts))
	if err != nil {
		return fmt.Errorf("--nodes: %w", err)
	}
	offsets := map[string]int{}
	for _, machine := range nodeMachines {
		node := cluster.AppendNode(machine.Host)
		node.Zone = machine.Zone
		offset := offsets[node.Host]
		node.HTTPPort, node.NativePort, node.PeerPort = config.DefaultHTTPPort+offset, config.DefaultNativePort+offset, config.DefaultPeerPort+offset
		offsets[node.Host] += portStride
	}
	clear(offsets)
	for _, machine := range config.SpreadCoordinators(config.ParseMachines(f.coordinatorHosts), cmp.Or(f.coordinatorCount, len(f.coordinatorHosts))) {
		member := cluster.AppendCoordinator(machine.Host)
		member.Zone = machine.Zone
		offset := offsets[member.Host]
		member.ClientPort, member.PeerPort = config.DefaultCoordinatorClientPort+offset, config.DefaultCoordinatorPeerPort+offset
		offsets[member.Host] += portStride
	}
	return nil
}

// checkZones returns an error that names each quorum that the loss of one zone would end.
func checkZones(cluster *config.Config) error {
	if risks := cluster.DescribeZoneRisks(); len(risks) > 0 {
		return errors.New(strings.Join(risks, "\n"))
	}
	return nil
}

// newConfigCommand returns a command that loads the cluster file, runs action and prints its message.
func newConfigCommand(name, description string, action func(*config.Config) (string, error)) *cobra.Command {
	var flag configFlag
	command := &cobra.Command{
		Use:   name,
		Short: description,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := flag.loadConfig()
			if err != nil {
				return err
			}
			message, err := action(cluster)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), message)
			}
			return err
		},
	}
	flag.registerFlag(command)
	return command
}

func newCheckConfigCommand() *cobra.Command {
	return newConfigCommand("check-config", "Validate a cluster file and load its certificates", func(cluster *config.Config) (string, error) {
		if _, err := cluster.LoadMemberTLS(); err != nil {
			return "", err
		}
		_, err := cluster.LoadPublicTLS()
		err = errors.Join(err, checkZones(cluster))
		return fmt.Sprintf("Valid: %d nodes, %s, %s.",
			len(cluster.Nodes), formatQuantity(len(cluster.Coordinators), "coordinator"), formatQuantity(len(cluster.Users), "user")), err
	})
}

func newRenewCertificateCommand() *cobra.Command {
	return newConfigCommand("renew-certificate", "Issue a member certificate for the hosts in the cluster file, with ca.key", func(cluster *config.Config) (string, error) {
		return "Copy the new certificate and key to every machine, and restart the processes one at a time.", cluster.RenewCertificate()
	})
}

func newHashPasswordCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "hash-password",
		Short: "Read a password from standard input, and print its hash for the cluster file",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			password, err := readPassword(command)
			if err != nil {
				return err
			}
			if password == "" {
				return errors.New("the password is empty")
			}
			hash, err := auth.HashPassword(password)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), hash)
			}
			return err
		},
	}
}

func readPassword(command *cobra.Command) (string, error) {
	if descriptor := int(os.Stdin.Fd()); term.IsTerminal(descriptor) {
		command.PrintErr("Password: ")
		defer command.PrintErrln()
		password, err := term.ReadPassword(descriptor)
		return string(password), err
	}
	lines := bufio.NewScanner(os.Stdin)
	lines.Scan()
	return lines.Text(), lines.Err()
}
