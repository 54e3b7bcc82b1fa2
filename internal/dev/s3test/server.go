package s3test

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"kestrelgrid.example/sluice/internal/launch/ports"
)

const accessKey, secretKey = "test", "only-for-tests"

// Owner has every right in each store.
var Owner = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
	return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
})

// KMSKey names the key with which MinIO encrypts on request.
const KMSKey = "nights"

// The programs of the real stores.
const (
	Seaweed = "weed"
	MinIO   = "minio"
)

// Program returns the store for tests that need only one: $SLUICE_TEST_STORE, or else Seaweed.
// CI runs them once with each.
func Program() string { return cmp.Or(os.Getenv("SLUICE_TEST_STORE"), Seaweed) }

// A Server is a real store on loopback, with one bucket.
type Server struct {
	// URL is its gateway's.
	URL string

	guard       ports.Guard
	dir         string
	sockets     []string // that it makes outside dir
	args        []string
	environment []string
	cmd         *exec.Cmd
}

// Start runs Seaweed or MinIO from the given path, and waits until it stores and serves objects.
// SeaweedFS waits 20 s for servers that might join, so tests should share one.
func Start(program string) (*Server, error) {
	dir, err := os.MkdirTemp("", "sluice-store-")
	if err != nil {
		return nil, err
	}
	s := &Server{dir: dir, args: []string{program}}
	switch filepath.Base(program) {
	case Seaweed:
		err = s.configureSeaweed()
	case MinIO:
		err = s.configureMinIO()
	default:
		err = fmt.Errorf("%s is neither %s nor %s", program, Seaweed, MinIO)
	}
	if err == nil {
		err = s.Start()
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Server) configureSeaweed() error {
	s.args = append(s.args, "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-filer", "-filer.localSocket=filer.sock", "-s3", "-s3.localSocket=s3.sock", "-s3.config=s3.json",
		"-s3.port.iceberg=0", "-volume.max=64", "-master.volumeSizeLimitMB=1024", "-volume.minFreeSpace=0",
		"-master.electionTimeout=100ms", "-master.heartbeatInterval=50ms")
	parts := []string{"s3", "master", "volume", "filer"}
	addresses, err := s.claimWithSockets(parts)
	for errors.Is(err, fs.ErrExist) {
		addresses, err = s.claimWithSockets(parts)
	}
	if err != nil {
		return err
	}
	s.URL = "http://" + addresses[0]
	for i, part := range parts {
		port, grpcPort := netip.MustParseAddrPort(addresses[2*i]).Port(), netip.MustParseAddrPort(addresses[2*i+1]).Port()
		s.args = append(s.args, fmt.Sprintf("-%s.port=%d", part, port), fmt.Sprintf("-%s.port.grpc=%d", part, grpcPort))
	}
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKey, secretKey)
	return os.WriteFile(filepath.Join(s.dir, "s3.json"), []byte(identities), 0o600)
}

// claimWithSockets claims two addresses for each part of SeaweedFS. The parts call each other through sockets in /tmp
// that are named after the second. Another network namespace may use the same ports, so those names are claimed too.
func (s *Server) claimWithSockets(parts []string) ([]string, error) {
	addresses, err := s.guard.Claim(2 * len(parts))
	if err != nil {
		return nil, err
	}
	for i, part := range parts {
		path := fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, netip.MustParseAddrPort(addresses[2*i+1]).Port())
		placeholder, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return nil, err
		}
		placeholder.Close()
		s.sockets = append(s.sockets, path)
	}
	return addresses, nil
}

func (s *Server) configureMinIO() error {
	addresses, err := s.guard.Claim(1)
	if err != nil {
		return err
	}
	s.URL = "http://" + addresses[0]
	s.args = append(s.args, "server", "--quiet", "--address", addresses[0], "data")
	s.environment = []string{
		"MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
		"MINIO_KMS_SECRET_KEY=" + KMSKey + ":" + base64.StdEncoding.EncodeToString(make([]byte, 32)),
	}
	return nil
}

// Start starts it again after Kill.
func (s *Server) Start() error {
	log, err := os.Create(filepath.Join(s.dir, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(s.args[0], s.args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, log, log
	cmd.Env = append([]string{"GOMAXPROCS=4", "HOME=" + s.dir}, s.environment...)
	dieWithParent(cmd)
	if err := cmd.Start(); err != nil {
		return err
	}
	s.cmd = cmd
	probe := strings.Repeat("too large to lie in the metadata", 1000)
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		s.send(http.MethodPut, "", "")
		if s.send(http.MethodPut, "/probe", probe) && s.send(http.MethodGet, "/probe", "") && s.send(http.MethodDelete, "/probe", "") {
			return nil
		}
	}
	return fmt.Errorf("%s is not ready:\n%s", s.args[0], s.Log())
}

// Log returns what it has said since its last start.
func (s *Server) Log() string {
	text, err := os.ReadFile(filepath.Join(s.dir, "log"))
	if err != nil {
		return err.Error()
	}
	return string(text)
}

// send reports whether a request below the bucket succeeds.
func (s *Server) send(method, path, body string) bool {
	_, ok := s.request(method, path, body)
	return ok
}

// Read returns an object's content, if it has one.
func (s *Server) Read(key string) (content []byte, found bool) {
	return s.request(http.MethodGet, "/"+key, "")
}

// Write replaces an object, or removes it if content is nil. It reports whether that has worked.
func (s *Server) Write(key string, content []byte) bool {
	if content == nil {
		return s.send(http.MethodDelete, "/"+key, "")
	}
	return s.send(http.MethodPut, "/"+key, string(content))
}

func (s *Server) request(method, path, body string) (answer []byte, ok bool) {
	const unsigned = "UNSIGNED-PAYLOAD"
	r, err := http.NewRequest(method, s.URL+"/"+Bucket+path, strings.NewReader(body))
	if err != nil {
		return nil, false
	}
	r.Header.Set("X-Amz-Content-Sha256", unsigned)
	keys := aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}
	if v4.NewSigner().SignHTTP(r.Context(), keys, r, unsigned, "s3", "us-east-1", time.Now()) != nil {
		return nil, false
	}
	response, err := (&http.Client{Timeout: 30 * time.Second}).Do(r)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	return answer, err == nil && response.StatusCode/100 == 2
}

// Signal may be called from any goroutine, but not beside Start.
func (s *Server) Signal(signal syscall.Signal) { _ = s.cmd.Process.Signal(signal) } // it may be dead already

// Kill crashes it, and waits until it is gone.
func (s *Server) Kill() {
	s.Signal(syscall.SIGKILL)
	_ = s.cmd.Wait() // which reports the signal
}

// Close ends it, and removes its files.
func (s *Server) Close() (err error) {
	if s.cmd != nil {
		s.Kill()
	}
	s.guard.Release()
	for _, path := range append(s.sockets, s.dir) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
