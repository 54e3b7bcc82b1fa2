package s3

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
)

// sharedFileSource precedes a file's path, where the library says that credentials came from that file.
const sharedFileSource = "SharedConfigCredentials: "

// followFile returns keys, or if its credentials came from a shared file, a provider that reads that for each signature.
//
// Agents hand out short-lived keys by rewriting the file, and the library reads it only once.
// To wait for a refusal would not do: a part that has expired is refused to a server, which has no keys.
func followFile(keys aws.CredentialsProvider, first aws.Credentials) (aws.CredentialsProvider, error) {
	path, fromFile := strings.CutPrefix(first.Source, sharedFileSource)
	if !fromFile {
		return keys, nil
	}
	environment, err := config.NewEnvConfig()
	if err != nil {
		return nil, err
	}
	name := cmp.Or(environment.SharedConfigProfile, config.DefaultSharedConfigProfile)
	var latest atomic.Pointer[aws.Credentials]
	latest.Store(&first)
	return aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
		profile, err := config.LoadSharedConfigProfile(ctx, name, func(o *config.LoadSharedConfigOptions) {
			o.ConfigFiles, o.CredentialsFiles = []string{path}, []string{path} // it may be either
		})
		if err == nil && profile.Credentials.HasKeys() { // or the file is just being rewritten
			latest.Store(&profile.Credentials)
		}
		return *latest.Load(), nil
	}), nil
}
