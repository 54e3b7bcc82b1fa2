package otlp

import (
	"slices"
	"strings"
)

// isDescriptive reports whether a resource's attribute only describes the sending program or its machine. Many of these
// change with a restart or an upgrade, so as labels they would cut every series in two.
func isDescriptive(key []byte) bool {
	_, found := slices.BinarySearch(descriptive, string(key))
	return found
}

// descriptive has the resource attributes of OpenTelemetry's semantic conventions 1.43, and a few former names.
// The list is closed, since users choose names in the same namespaces, such as device.serial or network.feeder.
// It lacks device.id, which is the obvious name for a meter behind a gateway.
var descriptive = slices.Sorted(strings.FieldsSeq(`
	android.os.api_level app.build_id app.installation.id
	aws.ecs.cluster.arn aws.ecs.container.arn aws.ecs.launchtype aws.ecs.task.arn aws.ecs.task.family aws.ecs.task.id
	aws.ecs.task.revision aws.eks.cluster.arn aws.log.group.arns aws.log.group.names aws.log.stream.arns aws.log.stream.names
	azure.resource_group.name browser.brands browser.language browser.mobile browser.platform
	cicd.pipeline.name cicd.pipeline.run.id cicd.pipeline.run.url.full cicd.worker.id cicd.worker.name cicd.worker.url.full
	cloud.account.id cloud.availability_zone cloud.platform cloud.provider cloud.region cloud.resource_id
	cloudfoundry.app.id cloudfoundry.app.instance.id cloudfoundry.app.name cloudfoundry.org.id cloudfoundry.org.name
	cloudfoundry.process.id cloudfoundry.process.type cloudfoundry.space.id cloudfoundry.space.name
	cloudfoundry.system.id cloudfoundry.system.instance.id
	container.command container.command_args container.command_line container.id container.image.id container.image.name
	container.image.repo_digests container.image.tag container.image.tags container.name container.runtime
	container.runtime.description container.runtime.name container.runtime.version
	deployment.environment deployment.environment.name device.manufacturer device.model.identifier device.model.name
	faas.instance faas.max_memory faas.name faas.version
	gcp.cloud_run.job.execution gcp.cloud_run.job.task_index gcp.gce.instance.hostname gcp.gce.instance.name
	gcp.gce.instance_group_manager.name gcp.gce.instance_group_manager.region gcp.gce.instance_group_manager.zone
	heroku.app.id heroku.release.commit heroku.release.creation_timestamp
	host.arch host.cpu.cache.l2.size host.cpu.family host.cpu.model.id host.cpu.model.name host.cpu.stepping
	host.cpu.vendor.id host.id host.image.id host.image.name host.image.version host.ip host.mac host.name host.type
	k8s.cluster.name k8s.cluster.uid k8s.container.name k8s.container.restart_count
	k8s.container.status.last_terminated_reason k8s.cronjob.name k8s.cronjob.uid k8s.daemonset.name k8s.daemonset.uid
	k8s.deployment.name k8s.deployment.uid k8s.job.name k8s.job.uid k8s.namespace.name k8s.node.name k8s.node.uid
	k8s.pod.hostname k8s.pod.ip k8s.pod.name k8s.pod.start_time k8s.pod.uid k8s.replicaset.name k8s.replicaset.uid
	k8s.statefulset.name k8s.statefulset.uid
	mainframe.lpar.name net.host.name net.host.port oci.manifest.digest
	os.build_id os.description os.name os.type os.version
	process.args_count process.command process.command_args process.command_line process.creation.time
	process.executable.build_id.gnu process.executable.build_id.go process.executable.build_id.htlhash
	process.executable.name process.executable.path process.interactive process.linux.cgroup process.owner
	process.parent_pid process.pid process.runtime.description process.runtime.name process.runtime.version
	process.title process.working_directory
	server.address server.port service.criticality service.version
	telemetry.auto.version telemetry.distro.name telemetry.distro.version
	telemetry.sdk.language telemetry.sdk.name telemetry.sdk.version
	url.scheme user_agent.original
	vcs.ref.head.name vcs.ref.head.revision vcs.repository.name vcs.repository.url.full
	webengine.description webengine.name webengine.version zos.smf.id zos.sysplex.name
`))
