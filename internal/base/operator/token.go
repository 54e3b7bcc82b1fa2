package operator

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

const (
	// Header carries a token.
	Header = "Sluice-Operator-Token"
	// FileName ends the name of every file with a token.
	FileName = "operator.token"
)

// A Token is one cluster's secret.
type Token struct {
	// File holds the secret.
	File string
	// IsShared says that the file lies beside the topology, so that the nodes of all machines have it.
	IsShared bool

	secret string
}

// Draw gives the cluster whose topology is in dir a new token. None of its nodes may be running.
func Draw(dir, cluster string) error {
	text := []byte(rand.Text() + "\n")
	if spare, err := cacheFile(cluster + "." + FileName); err == nil {
		_ = replace(spare, text) // only a node that is started by hand, with a topology elsewhere, needs it
	}
	return replace(filepath.Join(dir, FileName), text)
}

func replace(file string, text []byte) error {
	return renameio.WriteFile(file, text, 0o600, renameio.WithStaticPermissions(0o600))
}

// Load returns the token that lies in dir, beside the cluster's topology. If there is none, the
// cluster's nodes on this machine share one in their user's cache. Without a cache, the node has its own.
func Load(dir, cluster string) (*Token, error) {
	file, err := filepath.Abs(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	if secret, err := read(file); !errors.Is(err, fs.ErrNotExist) {
		return &Token{File: file, IsShared: true, secret: secret}, err
	}
	if file, err = cacheFile(cluster + "." + FileName); err == nil {
		err = create(file)
	}
	if err != nil {
		file = filepath.Join(os.TempDir(), "sluice-"+rand.Text()+"."+FileName)
		if err := create(file); err != nil {
			return nil, err
		}
	}
	secret, err := read(file)
	return &Token{File: file, secret: secret}, err
}

// Admits reports whether sent is the cluster's token, or its user's.
func (t *Token) Admits(sent string) bool {
	return equal(sent, t.secret) || equal(sent, userToken())
}

// LinkKey returns what opens a link to one node. It is sent to whatever has that node's address, so it opens nothing else.
func (t *Token) LinkKey(node string) string { return t.mac(node) }

// AdmitsLink reports whether a link to the named node may be opened with key.
func (t *Token) AdmitsLink(node, key string) bool { return equal(key, t.LinkKey(node)) }

// mac is given a node's name, or else a text whose first line says what it is for.
func (t *Token) mac(text string) string {
	mac := hmac.New(sha256.New, []byte(t.secret))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil))
}

// CreateUserToken gives this user a token for all the user's clusters, unless there is one. It is for scripts.
// Sluice's own commands never send it, and it opens no link.
func CreateUserToken() error {
	file, err := cacheFile(FileName)
	if err != nil {
		return err
	}
	return create(file)
}

// userToken returns nothing if there is none.
func userToken() (secret string) {
	if file, err := cacheFile(FileName); err == nil {
		secret, _ = read(file)
	}
	return secret
}

func equal(sent, secret string) bool {
	return secret != "" && subtle.ConstantTimeCompare([]byte(sent), []byte(secret)) == 1
}

func cacheFile(name string) (string, error) {
	dir, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir = filepath.Join(dir, "sluice")
	return filepath.Join(dir, name), os.MkdirAll(dir, 0o700)
}

// create puts a new token into file, unless it has one. Nodes start side by side, so it appears whole, and the first one stays.
func create(file string) error {
	if _, err := read(file); err == nil {
		return nil
	}
	draft := file + "." + rand.Text()
	defer os.Remove(draft)
	if err := replace(draft, []byte(rand.Text()+"\n")); err != nil {
		return err
	}
	if err := os.Link(draft, file); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// maxFileBytes keeps a client from reading a large file that a stranger has named.
const maxFileBytes = 256

func read(file string) (string, error) {
	if info, err := os.Stat(file); err != nil {
		return "", err
	} else if !info.Mode().IsRegular() || info.Size() > maxFileBytes {
		return "", fmt.Errorf("%s is no file with a token", file)
	}
	text, err := os.ReadFile(file)
	secret := strings.TrimSpace(string(text))
	if err == nil && secret == "" {
		err = fmt.Errorf("%s is empty; delete it", file)
	}
	return secret, err
}
