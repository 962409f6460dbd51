package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/node/server/admin"
)

// memberFlags are those of the commands that change the nodes of a running cluster, and its cluster file.
type memberFlags struct {
	connectionFlags
	basePort int
}

func (f *memberFlags) registerFlags(command *cobra.Command) {
	f.connectionFlags.registerFlags(command)
	command.Flags().IntVar(&f.basePort, "base-port", 0, "first of three consecutive ports for each new node; by default the standard ports, or the next on a host that has nodes")
}

// loadCluster returns the cluster file with the nodes that the running cluster has, and their number.
func (f *memberFlags) loadCluster(ctx context.Context) (cluster *config.Config, nodeCount int, err error) {
	if f.configPath == "" {
		return nil, 0, errors.New("--config is required, because the command rewrites that file")
	}
	if cluster, err = config.Load(f.configPath); err != nil {
		return nil, 0, err
	}
	var members admin.MembersResponse
	if err := f.postJSON(ctx, admin.MembersPath, admin.MembersRequest{ClusterID: cluster.BuildTopology().ClusterID}, &members); err != nil {
		return nil, 0, err
	}
	return cluster, len(members.Nodes), cluster.AdoptNodes(members.Nodes)
}

// saveCluster writes the cluster file and a certificate for its hosts, and says how to start newNodes.
func (f *memberFlags) saveCluster(command *cobra.Command, cluster *config.Config, newNodes []config.Node) error {
	output, files := command.OutOrStdout(), "it"
	if cluster.TLS != nil {
		files = fmt.Sprintf("it, %s, %s and %s", cluster.TLS.CAFile, cluster.TLS.CertificateFile, cluster.TLS.KeyFile)
		if _, err := os.Stat(cluster.ResolvePath(config.AuthorityKeyFileName)); errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintf(output, "There is no %s, so the certificate was not renewed. Clients that verify host names need one with the new hosts.\n", config.AuthorityKeyFileName)
		} else if err := cluster.RenewCertificate(); err != nil {
			return err
		}
	}
	if err := cluster.SaveAs(f.configPath); err != nil {
		return err
	}
	fmt.Fprintf(output, "Wrote %s. Copy %s to each new machine, and start its node with an empty data directory:\n", f.configPath, files)
	for _, node := range newNodes {
		fmt.Fprintf(output, "  lodestone server --config %s --name %s --data-dir DIRECTORY    # on %s, HTTP port %d\n", config.FileName, node.Name, node.Host, node.HTTPPort)
	}
	return nil
}

// checkNewZoneRisks refuses a risk of cluster that earlierRisks lacks.
func checkNewZoneRisks(cluster *config.Config, earlierRisks []string) error {
	if err := cluster.Validate(); err != nil {
		return err
	}
	if risks := slices.DeleteFunc(cluster.DescribeZoneRisks(), func(risk string) bool { return slices.Contains(earlierRisks, risk) }); len(risks) > 0 {
		return errors.New(strings.Join(risks, "\n"))
	}
	return nil
}

func newAddNodesCommand() *cobra.Command {
	var flags memberFlags
	var hosts []string
	command := &cobra.Command{
		Use:   "add-nodes",
		Short: "Add shards of three nodes each to the cluster file of a running cluster",
		Long: "Add shards of three nodes each to the cluster file of a running cluster. A shard joins the cluster when its three nodes run.\n" +
			"No other node needs a restart or the new file. ALTER TABLE ... ADD SHARDS then lets a table use it.",
		Example: "  lodestone add-nodes --config production/lodestone.toml --user admin --nodes db7@a,db8@b,db9@c",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return addNodes(command, &flags, hosts) },
	}
	flags.registerFlags(command)
	command.Flags().StringSliceVar(&hosts, "nodes", nil, "HOST or HOST@ZONE of each new node; a shard gets three zones, or else three consecutive hosts")
	_ = command.MarkFlagRequired("nodes")
	return command
}

func addNodes(command *cobra.Command, flags *memberFlags, hosts []string) error {
	if len(hosts) == 0 || len(hosts)%topology.ReplicaCount != 0 {
		return fmt.Errorf("--nodes lists %d hosts, expected a positive multiple of %d", len(hosts), topology.ReplicaCount)
	}
	machines, err := config.SpreadReplicas(config.ParseMachines(hosts))
	if err != nil {
		return fmt.Errorf("--nodes: %w", err)
	}
	cluster, nodeCount, err := flags.loadCluster(command.Context())
	if err != nil {
		return err
	}
	if len(cluster.Nodes) > nodeCount {
		return fmt.Errorf("%s has shard %d, which has not joined the cluster: start its nodes, or remove them from the file", flags.configPath, nodeCount/topology.ReplicaCount+1)
	}
	earlierRisks := cluster.DescribeZoneRisks()
	for index, machine := range machines {
		node, firstPort := cluster.AppendNode(machine.Host), 0
		if node.Zone = machine.Zone; flags.basePort != 0 {
			firstPort = flags.basePort + 3*index
		}
		cluster.AssignPorts(node, firstPort)
	}
	if err := checkNewZoneRisks(cluster, earlierRisks); err != nil {
		return err
	}
	if err := flags.saveCluster(command, cluster, cluster.Nodes[nodeCount:]); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "A running `lodestone cluster up` starts them itself. Once `lodestone status` lists them, run this for each table:\n"+
		"  ALTER TABLE name ADD SHARDS TO %d\n", len(cluster.Nodes)/topology.ReplicaCount)
	return nil
}

func newReplaceNodeCommand() *cobra.Command {
	var flags memberFlags
	var name, host string
	command := &cobra.Command{
		Use:   "replace-node",
		Short: "Replace a dead node by an empty one at another address",
		Long: "Replace a dead node by an empty one at another address, and rewrite the cluster file. It is safe to repeat.\n" +
			"No other node needs a restart or the new file. If the dead node returns, the others refuse it, and it exits.",
		Example: "  lodestone replace-node --config production/lodestone.toml --user admin --name s1r2 --host db10",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return replaceNode(command, &flags, name, host) },
	}
	flags.registerFlags(command)
	command.Flags().StringVar(&name, "name", "", "name of the dead node, which its successor keeps")
	command.Flags().StringVar(&host, "host", "", "HOST or HOST@ZONE of the successor; by default the zone stays")
	_ = command.MarkFlagRequired("name")
	_ = command.MarkFlagRequired("host")
	return command
}

func replaceNode(command *cobra.Command, flags *memberFlags, name, host string) error {
	cluster, _, err := flags.loadCluster(command.Context())
	if err != nil {
		return err
	}
	successor, err := cluster.FindNode(name)
	if err != nil {
		return err
	}
	index, earlierRisks, machine := slices.Index(cluster.Nodes, successor), cluster.DescribeZoneRisks(), config.ParseMachines([]string{host})[0]
	isNewAddress := machine.Host != successor.Host || flags.basePort != 0
	if successor.Host, successor.Zone = machine.Host, cmp.Or(machine.Zone, successor.Zone); isNewAddress {
		cluster.AssignPorts(&successor, flags.basePort)
	}
	if isNewAddress = successor != cluster.Nodes[index]; machine.Host == "" {
		return errors.New("--host is empty")
	}
	cluster.Nodes[index] = successor
	if err := checkNewZoneRisks(cluster, earlierRisks); err != nil {
		return err
	}
	nodes := cluster.BuildTopology()
	member, _ := nodes.FindNode(name)
	if err := flags.postJSON(command.Context(), admin.MembersPath, admin.MembersRequest{ClusterID: nodes.ClusterID, Successor: &member}, &admin.MembersResponse{}); err != nil {
		return err
	}
	if isNewAddress {
		fmt.Fprintf(command.OutOrStdout(), "The cluster now expects %s at %s.\n", name, member.PeerAddress)
	} else {
		fmt.Fprintf(command.OutOrStdout(), "The cluster already expects %s at %s. --base-port selects other ports on that host.\n", name, member.PeerAddress)
	}
	return flags.saveCluster(command, cluster, []config.Node{successor})
}
