package bucket_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

// limitTo gives the rig's clients temporary credentials with the manual's policy for a prefix, and any further statements.
func (r *rig) limitTo(prefix string, more ...json.RawMessage) {
	var policy struct {
		Version   string
		Statement []json.RawMessage
	}
	text := e2e.Snippets(r.t, "docs/buckets.md", "json")[0].Text
	must(r.t, json.Unmarshal([]byte(strings.ReplaceAll(text, "lake/night", r.folder+prefix)), &policy))
	policy.Statement = append(policy.Statement[:len(policy.Statement)-1], more...) // MinIO has no rights for KMS keys
	encoded, err := json.Marshal(policy)
	must(r.t, err)

	issuer := sts.New(sts.Options{BaseEndpoint: &r.store.URL, Region: "us-east-1", Credentials: s3test.Owner})
	role, err := issuer.AssumeRole(r.t.Context(), &sts.AssumeRoleInput{
		RoleArn: new("arn:aws:iam:::role/export"), RoleSessionName: new("export"), Policy: new(string(encoded)),
	})
	must(r.t, err)
	r.environment = append(r.environment, "AWS_ACCESS_KEY_ID="+aws.ToString(role.Credentials.AccessKeyId),
		"AWS_SECRET_ACCESS_KEY="+aws.ToString(role.Credentials.SecretAccessKey),
		"AWS_SESSION_TOKEN="+aws.ToString(role.Credentials.SessionToken))
}

func TestTheManualsPolicyIsEnough(t *testing.T) {
	if s3test.Program() != s3test.MinIO {
		t.Skip("it needs MinIO's policies")
	}
	r := newRig(t, "--synthetic-series", "50")
	want := r.reference("50")
	// MinIO would hold parts to this condition too, though S3 gives them no such header.
	r.limitTo("night", json.RawMessage(`{"Effect": "Deny", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::lake/*.json",
		"Condition": {"Null": {"s3:x-amz-server-side-encryption": true}}}`))
	r.run(r.night("2027-01-03", "night")...).Exited(1, "AccessDenied")

	r.environment = append(r.environment, "SLUICE_S3_SSE_KMS_KEY_ID="+s3test.KMSKey)
	r.exports(want, r.night("2027-01-03", "night")...)
	r.exports(want, r.night("2027-01-03", "night", "--in-cluster")...)
	r.exports(want, r.night("2027-01-03", "night/.backup/n.native")...) // which the readers of the night pass over
	r.run(r.night("2027-01-03", "day")...).Exited(1, "AccessDenied")
}
