package provision

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// SuccessionKeyFileName is the default file of the succession key, in a cluster directory.
	SuccessionKeyFileName = "succession.key"
	privateKeyBlockType   = "PRIVATE KEY"
)

// StandbyOptions describes a new standby.
type StandbyOptions struct {
	// ClusterDirectory supplies trust.json, the CA and the archive settings. OutputDirectory must not exist.
	ClusterDirectory, OutputDirectory string
	Members                           []config.Member
	Certificates                      CertificateOptions
	// ClusterMembers are the cluster's current members. Only their directories supply settings, since that of a removed node is not maintained.
	ClusterMembers []ledger.Node
	// OmitsArchive makes the nodes read only the cluster, and keep every chunk.
	OmitsArchive bool
}

// WriteStandby creates the directory of the cluster that the standby will become, with config.StandbyFileName in place of each trust.json.
// The cluster's CA issues its certificates, so that the clients accept them. It sets settings.Successor, and then calls register,
// which may complete settings. The directory appears only if that succeeds.
func WriteStandby(options StandbyOptions, settings *config.Standby, register func() error) (err error) {
	output, source := filepath.Clean(options.OutputDirectory), options.ClusterDirectory
	if _, err := os.Lstat(output); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%w: output directory %s exists, and is never overwritten", ErrInvalidOptions, output))
	}
	followed := settings.Followed
	successor := ClusterOptions{
		Name: followed.Name, ChunkSizeBytes: followed.ChunkSizeBytes, SnapshotInterval: followed.SnapshotInterval, Members: options.Members,
		Insecure: IsInsecureCluster(source), Certificates: options.Certificates, ExpectsParent: true,
	}
	var members []config.Member
	for _, node := range options.ClusterMembers {
		member := config.Member{ID: node.ID, ClientAddress: node.ClientAddress}
		// The ledger has no address of a first member.
		if local, err := config.LoadWithoutSigner(config.GetConfigPath(source, node.ID)); err == nil {
			member, _ = local.GetMember(node.ID)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		members = append(members, member)
	}
	for _, added := range options.Members {
		if slices.ContainsFunc(members, func(member config.Member) bool { return member.ClientAddress == added.ClientAddress }) {
			return fmt.Errorf("%w: client address %s belongs to a node of the cluster", ErrInvalidOptions, added.ClientAddress)
		}
	}
	if !options.OmitsArchive {
		if successor.archiveSection, err = config.CopyArchiveSection(source, members); err != nil {
			return err
		}
	}
	sources := listNodeDirectories(source, members)
	if certificates := &successor.Certificates; !successor.Insecure {
		certificates.AuthorityPath = cmp.Or(certificates.AuthorityPath, filepath.Join(source, pki.AuthorityFileName))
		certificates.AuthorityKeyPath = cmp.Or(certificates.AuthorityKeyPath, filepath.Join(source, pki.AuthorityKeyFileName))
		if certificates.ClientAuthorities == nil {
			if certificates.ClientAuthorities, err = readClientAuthorities(source, sources); err != nil {
				return err
			}
		}
		if certificates.ExtraHosts == nil {
			certificates.ExtraHosts = listSharedHosts(sources)
		}
	}
	if err := os.MkdirAll(filepath.Dir(output), 0o755); err != nil {
		return err
	}
	staging, err := os.MkdirTemp(filepath.Dir(output), filepath.Base(output)+".incomplete-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(staging)) }()
	directory := filepath.Join(staging, "standby")
	if err := WriteCluster(directory, successor); err != nil {
		return err
	}
	if settings.Successor, err = config.LoadGenesis(directory); err == nil {
		err = register()
	}
	if err == nil {
		err = writeStandbyFiles(directory, *settings, sources)
	}
	if err == nil {
		err = os.Rename(directory, output)
	}
	return errors.Join(err, durable.SyncDirectory(vfs.Default, filepath.Dir(output)))
}

func writeStandbyFiles(directory string, settings config.Standby, sources []string) error {
	replaceTrustFile := func(directory string, mode fs.FileMode) error {
		return errors.Join(createFile(filepath.Join(directory, config.StandbyFileName), settings.Encode(), mode),
			os.Remove(config.GetTrustPath(directory)), durable.SyncDirectory(vfs.Default, directory))
	}
	nodes, err := LoadNodes(directory)
	for _, node := range nodes {
		err = errors.Join(err, copyArchiveCredentials(node, sources), replaceTrustFile(node.Directory, 0o600))
	}
	settings.Token = ""
	return errors.Join(err, replaceTrustFile(directory, 0o644))
}

// WriteTrustFile gives a standby's directory the trust.json of its new ledger.
func WriteTrustFile(directory string, genesis *ledger.Genesis) error {
	trust, err := json.MarshalIndent(genesis, "", "  ")
	if err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, config.GetTrustPath(directory), append(trust, '\n'))
}

// ConvertStandbyDirectory gives a standby's copies of the promoted nodes' directories the trust.json of the new ledger.
func ConvertStandbyDirectory(directory string, genesis *ledger.Genesis, promotedIDs []ledger.NodeID) error {
	for _, id := range promotedIDs {
		nodeDirectory := config.GetNodeDirectory(directory, id)
		if _, err := os.Stat(config.GetTrustPath(nodeDirectory)); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := config.ReplaceStandbyFile(nodeDirectory, genesis); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// LoadSuccessionKey reads an Ed25519 key in the PEM form of PKCS #8, as `openssl genpkey -algorithm ed25519` writes it.
func LoadSuccessionKey(path string) (ed25519.PrivateKey, error) {
	content, err := config.ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the succession key: %w", err)
	}
	if block, _ := pem.Decode(content); block != nil && block.Type == privateKeyBlockType {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // The type check covers the error.
		if key, isEd25519 := parsed.(ed25519.PrivateKey); isEd25519 {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is no succession key, expected an Ed25519 key in a PEM block %q", path, privateKeyBlockType)
}

// LoadOrCreateSuccessionKey generates the key if path does not exist.
func LoadOrCreateSuccessionKey(path string) (ed25519.PrivateKey, error) {
	if key, err := LoadSuccessionKey(path); !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err == nil {
		err = createFile(path, pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encoded}), 0o600)
	}
	if err != nil {
		return nil, fmt.Errorf("write the succession key: %w", err)
	}
	return key, durable.SyncDirectory(vfs.Default, filepath.Dir(path))
}
