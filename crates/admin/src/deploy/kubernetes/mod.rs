//! A topology as objects of Kubernetes.
//!
//! ```text
//! OUT/claims.json     the namespace and the disks, so that deleting another file's objects deletes no data
//! OUT/create.json     the jobs that create new shards, with their secrets; there is none if no shard is new
//! OUT/cluster.json    everything else
//! ```
//!
//! Each node is a StatefulSet of one pod, so that no pod sees another's keys, and each keeps its own failure
//! domain. No template's change restarts a pod, since all of them would go at once.

mod pod;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, ensure};
use keelhaul_model::units::Size;
use keelhaul_node::{Role, files};
use serde_json::{Value, json};

use self::pod::Pod;
use super::{Node, Topology, node_dir};

/// The file with the disks. Its name sorts first, as its namespace must when a whole folder is applied.
pub const CLAIMS: &str = "claims.json";
/// The file with the jobs.
pub const CREATE: &str = "create.json";
/// The file with the rest.
pub const CLUSTER: &str = "cluster.json";

/// A StatefulSet's name is the start of a label's value, to which Kubernetes adds a hash.
const LONGEST_NAME: usize = 52;

/// The finalizer of every claim. Kubernetes frees no disk until an operator has removed it.
const HOLDS_DATA: &str = "keelhaul/holds-data";

/// The label of the pods that serve S3.
const SERVES_S3: &str = "keelhaul/s3";

/// What the objects need that a topology does not say.
#[derive(Clone, Debug)]
pub struct Options {
    /// Of every container.
    pub image: String,
    /// The label of Kubernetes's nodes whose values are the topology's failure domains.
    pub domain_label: String,
    /// Without one, claims get the default class.
    pub storage_class: Option<String>,
    /// What each storage node claims.
    pub storage_disk: Size,
    /// What each catalog member claims.
    pub catalog_disk: Size,
}

/// A topology that can run as pods.
pub struct Manifests<'a> {
    topology: &'a Topology,
    options: &'a Options,
    namespace: &'a str,
}

impl<'a> Manifests<'a> {
    /// Fails unless each node has the address that its pod will have, and each disk a failure domain.
    pub fn new(topology: &'a Topology, options: &'a Options) -> anyhow::Result<Self> {
        topology.check()?;
        ensure!(!topology.single_process, "a single process has no pods");
        ensure!(!options.image.is_empty(), "the image has no name");
        let mut namespaces = BTreeSet::new();
        for node in &topology.nodes {
            let namespace = check(topology, node).with_context(|| {
                format!("{} cannot be a pod; see deploy/kubernetes.toml", node.name)
            })?;
            namespaces.insert(namespace);
        }
        let namespace = namespaces.pop_first().context("there is no node")?;
        ensure!(
            namespaces.is_empty(),
            "the hosts must all be in one namespace, such as {namespace}"
        );
        Ok(Self { topology, options, namespace })
    }

    /// The one that all the objects are in.
    pub fn namespace(&self) -> &str {
        self.namespace
    }

    /// Writes them into `out`, from what [`generate`](super::generate) has put in `dir`. `new_members` get jobs.
    pub fn write(&self, dir: &Path, out: &Path, new_members: &[&Node]) -> anyhow::Result<()> {
        let namespace = json!({ "apiVersion": "v1", "kind": "Namespace", "metadata": { "name": self.namespace } });
        let (mut claims, mut create, mut cluster) = (vec![namespace], Vec::new(), Vec::new());
        for node in &self.topology.nodes {
            let pod = Pod { topology: self.topology, options: self.options, node };
            let secret = self.secret(dir, node)?;
            claims.extend(self.claim(node));
            if new_members.iter().any(|it| it.name == node.name) {
                create.extend([secret.clone(), self.job(&pod)]);
            }
            cluster.extend([secret, self.service(node), self.stateful_set(&pod)]);
        }
        write_list(&out.join(CLAIMS), claims)?;
        cluster.extend(self.budgets().chain(self.s3_service()));
        // Applied after a disk has been lost, it would make that pass for a new one.
        match new_members {
            [] => match fs::remove_file(out.join(CREATE)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            },
            _ => write_list(&out.join(CREATE), create)?,
        }
        write_list(&out.join(CLUSTER), cluster)
    }

    fn object(
        &self,
        (version, kind): (&str, &str),
        name: &str,
        (field, value): (&str, Value),
    ) -> Value {
        let labels = json!({ "app.kubernetes.io/name": "keelhaul" });
        let metadata = json!({ "name": name, "namespace": self.namespace, "labels": labels });
        json!({ "apiVersion": version, "kind": kind, "metadata": metadata, field: value })
    }

    fn secret(&self, dir: &Path, node: &Node) -> anyhow::Result<Value> {
        let mut data = BTreeMap::new();
        for entry in fs::read_dir(node_dir(dir, &node.name))? {
            let path = entry?.path();
            if let Some(name) =
                path.file_name().and_then(|it| it.to_str()).filter(|_| path.is_file())
            {
                data.insert(name.to_owned(), files::read(&path)?);
            }
        }
        Ok(self.object(("v1", "Secret"), &node.name, ("stringData", json!(data))))
    }

    /// It is no part of the StatefulSet, so that a job can use it first.
    fn claim(&self, node: &Node) -> Option<Value> {
        let size = match node.role {
            Role::Storage => self.options.storage_disk,
            Role::Catalog => self.options.catalog_disk,
            _ => return None,
        };
        let requests = json!({ "storage": size.0.to_string() });
        let mut spec =
            json!({ "accessModes": ["ReadWriteOnce"], "resources": { "requests": requests } });
        if let Some(class) = &self.options.storage_class {
            spec["storageClassName"] = json!(class);
        }
        let mut claim = self.object(("v1", "PersistentVolumeClaim"), &node.name, ("spec", spec));
        claim["metadata"]["finalizers"] = json!([HOLDS_DATA]);
        Some(claim)
    }

    /// Nodes become ready only by reaching each other, so the name does not wait for that.
    fn service(&self, node: &Node) -> Value {
        let spec = json!({
            "clusterIP": "None",
            "publishNotReadyAddresses": true,
            "selector": { "keelhaul/node": node.name },
            "ports": [{ "name": "main", "port": node.port }, { "name": "metrics", "port": node.metrics_port() }],
        });
        self.object(("v1", "Service"), &node.name, ("spec", spec))
    }

    fn stateful_set(&self, pod: &Pod<'_>) -> Value {
        let name = &pod.node.name;
        let spec = json!({
            "replicas": 1,
            "serviceName": name,
            "updateStrategy": { "type": "OnDelete" },
            "selector": { "matchLabels": { "keelhaul/node": name } },
            "template": { "metadata": { "labels": labels(pod.node) }, "spec": pod.serving() },
        });
        self.object(("apps/v1", "StatefulSet"), name, ("spec", spec))
    }

    fn job(&self, pod: &Pod<'_>) -> Value {
        let spec = json!({ "backoffLimit": 3, "template": { "spec": pod.creating() } });
        self.object(("batch/v1", "Job"), &format!("{}-create", pod.node.name), ("spec", spec))
    }

    /// One pod of each role may be away, and one member of each shard.
    fn budgets(&self) -> impl Iterator<Item = Value> {
        BTreeSet::from_iter(self.topology.nodes.iter().map(peers)).into_iter().map(|peers| {
            let spec = json!({ "maxUnavailable": 1, "selector": { "matchLabels": { "keelhaul/peers": peers } } });
            self.object(("policy/v1", "PodDisruptionBudget"), &format!("keelhaul-{peers}"), ("spec", spec))
        })
    }

    fn s3_service(&self) -> Option<Value> {
        let port = self.topology.nodes.iter().find_map(s3_port)?;
        let ports = json!([{ "name": "s3", "port": port, "targetPort": "s3" }]);
        let spec = json!({ "selector": { SERVES_S3: "true" }, "ports": ports });
        Some(self.object(("v1", "Service"), "keelhaul-s3", ("spec", spec)))
    }
}

/// Gives the namespace that the node's host names.
fn check<'a>(topology: &'a Topology, node: &'a Node) -> anyhow::Result<&'a str> {
    let name = &*node.name;
    ensure!(
        name.len() <= LONGEST_NAME
            && name.starts_with(char::is_alphabetic)
            && !name.starts_with("keelhaul-"),
        "its name must begin with a letter, not with `keelhaul-`, and have at most {LONGEST_NAME} characters"
    );
    if matches!(node.role, Role::Storage | Role::Catalog) {
        let domain = pod::domain(topology, node).context(
            "it needs a `domain`, or the scheduler could put it on one machine with its data's other copies",
        )?;
        let is_value = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        ensure!(domain.chars().all(is_value), "its domain {domain:?} cannot be a label's value");
        ensure!(
            node.data_dir.as_ref().is_none_or(|it| it.is_absolute()),
            "its `data_dir` must be absolute, or left out"
        );
    }
    match Vec::from_iter(topology.machine(node).host.split('.'))[..] {
        [service, namespace, "svc", ..] if service == name => Ok(namespace),
        _ => anyhow::bail!("it needs a machine of its own, whose host is {name}.NAMESPACE.svc"),
    }
}

/// Names the nodes of which only one may be stopped at a time.
fn peers(node: &Node) -> String {
    match node.role {
        Role::Catalog => format!("shard-{}", node.shard.unwrap_or_default()),
        role => role.to_string(),
    }
}

fn s3_port(node: &Node) -> Option<u16> {
    node.s3_port.or((node.role == Role::S3).then_some(node.port))
}

fn labels(node: &Node) -> Value {
    let mut labels = json!({
        "app.kubernetes.io/name": "keelhaul",
        "app.kubernetes.io/component": node.role,
        "keelhaul/node": node.name,
        "keelhaul/peers": peers(node),
    });
    if s3_port(node).is_some() {
        labels[SERVES_S3] = json!("true");
    }
    labels
}

fn write_list(path: &Path, items: Vec<Value>) -> anyhow::Result<()> {
    let list = json!({ "apiVersion": "v1", "kind": "List", "items": items });
    Ok(files::write_private(path, &format!("{list:#}\n"))?)
}

#[cfg(test)]
mod tests {
    use super::super::{Shards, generate};
    use super::*;

    const EXAMPLE: &str = include_str!("../../../../../deploy/kubernetes.toml");

    fn options() -> Options {
        let (image, domain_label) = ("keelhaul".into(), "zone".into());
        let (storage_disk, catalog_disk) = (Size::gib(100), Size::gib(10));
        Options { image, domain_label, storage_class: None, storage_disk, catalog_disk }
    }

    #[test]
    fn a_topology_whose_pods_could_not_keep_its_promises_is_refused() {
        for (old, new, complaint) in [
            (
                "gateway-{0..2}.keelhaul.svc",
                "10.0.0.{1..3}",
                "whose host is gateway-0.NAMESPACE.svc",
            ),
            ("keeper-{0..1}.keelhaul.svc", "keeper-{0..1}.other.svc", "in one namespace"),
            (r#"domain = "zone-{0..2}", "#, "", "it needs a `domain`"),
            ("zone-{0..2}", "zone {0..2}", "cannot be a label's value"),
        ] {
            assert!(EXAMPLE.contains(old), "{old}");
            let topology: Topology = toml::from_str(&EXAMPLE.replace(old, new)).unwrap();
            let error = format!("{:#}", Manifests::new(&topology, &options()).err().unwrap());
            assert!(error.contains(complaint), "{error}");
        }
    }

    #[test]
    fn no_secret_has_the_clusters_keys_and_only_new_members_have_jobs() {
        let (topology, options): (Topology, _) = (toml::from_str(EXAMPLE).unwrap(), options());
        let (dir, manifests) =
            (tempfile::tempdir().unwrap(), Manifests::new(&topology, &options).unwrap());
        let (dir, out) = (dir.path(), dir.path().join("out"));
        generate(&topology, dir, Shards::Kept).unwrap();
        manifests.write(dir, &out, &Vec::from_iter(topology.of(Role::Catalog))).unwrap();
        let [create, cluster] = [CREATE, CLUSTER].map(|it| files::read(&out.join(it)).unwrap());
        assert_eq!([&create, &cluster].map(|it| it.matches("--create").count()), [3, 0]);
        for key in ["ca.key", "token.key"].map(|it| files::read(&dir.join(it)).unwrap()) {
            assert!(!cluster.contains(key.lines().nth(2).unwrap()));
        }
        manifests.write(dir, &out, &[]).unwrap();
        assert!(!out.join(CREATE).exists());
    }

    #[test]
    fn no_disk_goes_with_the_objects_of_a_file() {
        let (topology, options): (Topology, _) = (toml::from_str(EXAMPLE).unwrap(), options());
        let (dir, out) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        generate(&topology, dir.path(), Shards::Kept).unwrap();
        let members = Vec::from_iter(topology.of(Role::Catalog));
        Manifests::new(&topology, &options)
            .unwrap()
            .write(dir.path(), out.path(), &members)
            .unwrap();
        let (mut with_disks, mut claims) = (BTreeSet::new(), 0);
        for file in fs::read_dir(out.path()).unwrap().map(Result::unwrap) {
            let list: Value = serde_json::from_slice(&fs::read(file.path()).unwrap()).unwrap();
            for item in list["items"].as_array().unwrap() {
                let is_claim = item["kind"] == "PersistentVolumeClaim";
                with_disks
                    .extend((is_claim || item["kind"] == "Namespace").then(|| file.file_name()));
                claims += usize::from(is_claim && item["metadata"]["finalizers"][0].is_string());
            }
        }
        assert_eq!(Vec::from_iter(with_disks), ["claims.json"]);
        assert_eq!(claims, members.len() + topology.of(Role::Storage).count());
    }
}
