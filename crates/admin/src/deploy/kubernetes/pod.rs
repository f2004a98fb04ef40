//! The pod of one node.

use keelhaul_node::Role;
use serde_json::{Value, json};

use super::{Node, Options, Topology, s3_port};

/// The user and the group of the image.
const USER: u32 = 65532;
const CONFIG_FOLDER: &str = "/etc/keelhaul";
/// For a node whose topology gives it none. Its own folder is a Secret, which cannot be written.
const DATA_FOLDER: &str = "/var/lib/keelhaul";

pub(super) struct Pod<'a> {
    pub(super) topology: &'a Topology,
    pub(super) options: &'a Options,
    pub(super) node: &'a Node,
}

/// The one that the topology names, and not the machine that stands for a pod.
pub(super) fn domain<'a>(topology: &'a Topology, node: &'a Node) -> Option<&'a str> {
    node.domain.as_deref().or(topology.machine(node).domain.as_deref())
}

impl Pod<'_> {
    /// The spec of the node itself.
    pub(super) fn serving(&self) -> Value {
        let (node, mut spec) = (self.node, self.spec(&[]));
        let port = |name, number| json!({ "name": name, "containerPort": number });
        let mut ports = vec![port("metrics", node.metrics_port())];
        ports.extend((!node.role.is_client()).then(|| port("main", node.port)));
        ports.extend(s3_port(node).map(|it| port("s3", it)));
        let probe = |path, period, failures| {
            let get = json!({ "path": path, "port": "metrics" });
            json!({ "httpGet": get, "periodSeconds": period, "timeoutSeconds": 5, "failureThreshold": failures })
        };
        let container = &mut spec["containers"][0];
        container["ports"] = json!(ports);
        // It answers while the node opens its disk or waits for the catalog, which no restart would shorten.
        container["livenessProbe"] = probe("/healthz", 10, 12);
        // The disruption budgets go by this, and a storage node fails it until it has caught up.
        container["readinessProbe"] = probe("/readyz", 1, 2);
        // As in the systemd units: a front lets the downloads that it has begun end.
        spec["terminationGracePeriodSeconds"] =
            json!(if s3_port(node).is_some() { 3600 } else { 60 });
        if domain(self.topology, node).is_none() {
            spec["topologySpreadConstraints"] = json!([{
                "maxSkew": 1,
                "topologyKey": self.options.domain_label,
                "whenUnsatisfiable": "ScheduleAnyway",
                "labelSelector": { "matchLabels": { "keelhaul/peers": super::peers(node) } },
            }]);
        }
        spec
    }

    /// The spec of the job that prepares a member's folder.
    pub(super) fn creating(&self) -> Value {
        let mut spec = self.spec(&["--create"]);
        spec["restartPolicy"] = json!("Never");
        spec
    }

    fn spec(&self, flags: &[&str]) -> Value {
        let Node { name, role, data_dir, .. } = self.node;
        let mut arguments = vec![role.to_string(), format!("--config={CONFIG_FOLDER}/config.toml")];
        let mut mounts = vec![
            json!({ "name": "config", "mountPath": CONFIG_FOLDER, "readOnly": true }),
            json!({ "name": "tmp", "mountPath": "/tmp" }),
        ];
        let mut volumes = vec![
            json!({ "name": "config", "secret": { "secretName": name, "defaultMode": 0o440 } }),
            json!({ "name": "tmp", "emptyDir": {} }),
        ];
        if matches!(role, Role::Storage | Role::Catalog) {
            arguments.extend(data_dir.is_none().then(|| format!("--set=data_dir={DATA_FOLDER}")));
            mounts.push(json!({ "name": "data", "mountPath": data_dir.as_deref().unwrap_or(DATA_FOLDER.as_ref()) }));
            volumes.push(json!({ "name": "data", "persistentVolumeClaim": { "claimName": name } }));
        }
        arguments.extend(flags.iter().map(|&it| it.to_owned()));
        let mut spec = json!({
            "containers": [{
                "name": "keelhaul",
                "image": self.options.image,
                "args": arguments,
                "volumeMounts": mounts,
                "resources": self.resources(),
                "terminationMessagePolicy": "FallbackToLogsOnError",
                "securityContext": {
                    "allowPrivilegeEscalation": false,
                    "readOnlyRootFilesystem": true,
                    "capabilities": { "drop": ["ALL"] },
                },
            }],
            "volumes": volumes,
            "automountServiceAccountToken": false,
            "enableServiceLinks": false,
            "securityContext": {
                "runAsNonRoot": true,
                "runAsUser": USER,
                "runAsGroup": USER,
                "fsGroup": USER,
                "fsGroupChangePolicy": "OnRootMismatch",
                "seccompProfile": { "type": "RuntimeDefault" },
            },
        });
        if let Some(domain) = domain(self.topology, self.node) {
            spec["nodeSelector"] = json!({ &self.options.domain_label: domain });
        }
        spec
    }

    /// There is no limit of CPU, since a pod that is throttled stops for tens of milliseconds.
    fn resources(&self) -> Value {
        let (machine, mut resources) = (self.topology.machine(self.node), json!({}));
        if let Some(cores) = machine.cores {
            resources["requests"]["cpu"] = json!(cores.to_string());
        }
        if let Some(memory) = machine.memory {
            resources["requests"]["memory"] = json!(memory.0.to_string());
            resources["limits"]["memory"] = json!(memory.0.to_string());
        }
        resources
    }
}
