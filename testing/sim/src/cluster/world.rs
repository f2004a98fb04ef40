//! The cluster: its machines, and the roster that says which of them belong to it.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;

use keelhaul_admin::recovery::Ledger;
use keelhaul_keeper::{Class, Roster, Storage};
use keelhaul_model::ShardId;
use keelhaul_node::Role;
use keelhaul_shard::MemberConfig;

use super::credentials::Credentials;
use super::disk::{CatalogDisk, Device, Disk, StorageDisk};
use super::machine::{Machine, Program};
use super::plan::Plan;
use super::servers::Server;
use super::zones;

pub(super) struct World {
    pub(super) plan: Plan,
    pub(super) credentials: Credentials,
    /// As the operator last wrote it.
    pub(super) roster: RefCell<Roster>,
    /// It has the generation that new configs get.
    pub(super) ledger: RefCell<Ledger>,
    /// The operator is at work on an upgrade, and may leave older programs running.
    pub(super) is_upgrading: Cell<bool>,
    /// Those that have not been retired.
    machines: RefCell<Vec<Rc<Machine>>>,
    last_number: Cell<u8>,
    /// How often a shard's number has become free for another creation.
    shards_removed: Cell<u64>,
}

impl World {
    /// Sets up the plan's machines, and starts none.
    pub(super) fn new(plan: Plan, credentials: Credentials) -> Self {
        let roster = Roster {
            revision: 1,
            copies: plan.size.storage_nodes.min(3),
            shards: Vec::new(),
            catalog_domains: Default::default(),
            catalog_names: Default::default(),
            gateways: Default::default(),
            keepers: Default::default(),
            fronts: Default::default(),
            mirrors: Default::default(),
            storage: Default::default(),
        };
        let (roster, machines, last_number) = (roster.into(), RefCell::default(), Cell::new(1));
        let (ledger, shards_removed, is_upgrading) = Default::default();
        let world = Self {
            plan,
            credentials,
            roster,
            ledger,
            machines,
            last_number,
            shards_removed,
            is_upgrading,
        };
        let size = &world.plan.size;
        (0..size.shards).for_each(|_| world.add_shard());
        (0..size.storage_nodes).for_each(|_| world.add(Role::Storage));
        (0..size.gateways).for_each(|_| world.add(Role::Gateway));
        // Each keeper's config has the whole roster, with the other keepers in it.
        let keepers = Vec::from_iter((0..size.keepers).map(|_| world.enrol(Role::Keeper)));
        keepers.iter().for_each(|keeper| world.install(keeper));
        world.ledger.borrow_mut().add(&world.roster.borrow());
        world
    }

    pub(super) fn machines(&self) -> Vec<Rc<Machine>> {
        self.machines.borrow().clone()
    }

    pub(super) fn with_role(&self, role: Option<Role>) -> Vec<Rc<Machine>> {
        self.machines().into_iter().filter(|machine| machine.role == role).collect()
    }

    /// Whether the roster has it, under its name or its address.
    pub(super) fn is_listed(&self, machine: &Machine) -> bool {
        let (roster, address) = (self.roster.borrow(), machine.address().to_string());
        let servers = [&roster.gateways, &roster.keepers];
        roster.storage.contains_key(machine.name)
            || servers.iter().any(|servers| servers.contains_key(machine.name))
            || roster.shards.iter().any(|members| members.contains(&address))
    }

    /// Adds a server to the roster. A storage node gets a failure domain of its own, or the smallest zone.
    pub(super) fn add(&self, role: Role) {
        self.install(&self.enrol(role));
    }

    /// The members of each shard of the roster.
    pub(super) fn shards(&self) -> Vec<Vec<Rc<Machine>>> {
        let members = |addresses: &Vec<String>| {
            let mut machines = self.machines();
            machines.retain(|it| addresses.contains(&it.address().to_string()));
            machines
        };
        self.roster.borrow().shards.iter().map(members).collect()
    }

    pub(super) fn add_shard(&self) {
        self.roster.borrow_mut().shards.push(Vec::new());
        self.replace_shard(self.shards().len() - 1);
    }

    /// Creates the shard with this number on new machines.
    pub(super) fn replace_shard(&self, number: usize) {
        let new = |_| self.new_machine(Some(Role::Catalog));
        let machines = Vec::from_iter((0..self.plan.size.members).map(new));
        let addresses = machines.iter().map(|it| it.address().to_string()).collect();
        self.roster.borrow_mut().shards[number] = addresses;
        machines.iter().for_each(|machine| self.install(machine));
    }

    /// Does what `keelhaul generate` does after a change.
    pub(super) fn revise_roster(&self) {
        self.roster.borrow_mut().revision += 1;
        self.ledger.borrow_mut().add(&self.roster.borrow());
    }

    /// Gives a server its config anew, and restarts it. A member's shard is created anew.
    pub(super) fn reinstall(&self, machine: &Rc<Machine>) {
        machine.kill();
        self.configure(machine);
        if machine.role == Some(Role::Catalog) {
            let new = self.new_member_disk(machine.device());
            if let (Some(Disk::Catalog(old)), Disk::Catalog(new)) =
                (machine.disk.replace(Some(new.clone())), new)
            {
                new.keep_salvages_of(&old);
            }
        }
    }

    /// The config with which an operator's command reaches the nodes.
    pub(super) fn keeper_node(&self) -> keelhaul_node::Config {
        let keeper = &self.with_role(Some(Role::Keeper))[0];
        self.server_of(keeper).node().clone()
    }

    pub(super) fn remove_last_shard(&self) {
        self.roster.borrow_mut().shards.pop();
        self.shards_removed.update(|count| count + 1);
    }

    /// Gives its machine's address.
    pub(super) fn add_client(&self, program: Program) -> SocketAddr {
        let machine = self.new_machine(None);
        machine.program.replace(Some(program));
        machine.address()
    }

    /// Switches a machine off for good.
    pub(super) fn retire(&self, machine: &Rc<Machine>) {
        machine.program.take();
        machine.cut_power();
        self.machines.borrow_mut().retain(|other| !Rc::ptr_eq(other, machine));
    }

    pub(super) fn client_config(&self, tenant: &str, label: String) -> keelhaul_client::Config {
        let gateways = self.roster.borrow().gateways.values().cloned().collect();
        let (ca, token) = (self.credentials.path("ca.pem"), self.credentials.token(tenant));
        keelhaul_client::Config { label, ..keelhaul_client::Config::new(gateways, ca, token) }
    }

    fn enrol(&self, role: Role) -> Rc<Machine> {
        let (machine, mut roster) = (self.new_machine(Some(role)), self.roster.borrow_mut());
        let (name, address) = (machine.name.to_owned(), machine.address().to_string());
        match role {
            Role::Gateway => drop(roster.gateways.insert(name, address)),
            Role::Keeper => drop(roster.keepers.insert(name, address)),
            Role::Storage => {
                let smallest = zones::by_size(&roster, self.plan.zones).into_iter().next();
                let domain = smallest.map_or(name.clone(), |(_, zone)| zone);
                let spins = self.plan.has_classes && roster.storage.len() >= 3;
                let class = if spins { Class::Hdd } else { Class::Ssd };
                roster.storage.insert(name, Storage { address, domain, drain: false, class });
            }
            Role::Catalog => unreachable!("members come with their shard"),
            Role::S3 | Role::Mirror => unreachable!("a client is no part of the cluster"),
        }
        machine
    }

    fn new_machine(&self, role: Option<Role>) -> Rc<Machine> {
        self.last_number.update(|number| number + 1);
        let (kind, number) = (role.map_or("client", Role::as_str), self.last_number.get());
        let threads = self.plan.settings.threads;
        let machine = Rc::new(Machine::new(format!("{kind}-{number}"), number, role, threads));
        self.machines.borrow_mut().push(machine.clone());
        machine
    }

    fn install(&self, machine: &Rc<Machine>) {
        let device = Device::default();
        device.condition().latency = self.plan.disk_latency;
        if self.plan.has_mixed_sizes {
            device.condition().extra_tib = crate::kernel::pick(&[0, 1, 2]);
        }
        machine.disk.replace(match machine.role {
            Some(Role::Storage) => Some(Disk::Storage(StorageDisk::empty(device))),
            Some(Role::Catalog) => Some(self.new_member_disk(device)),
            _ => None,
        });
        self.configure(machine);
    }

    fn new_member_disk(&self, device: Device) -> Disk {
        let generation = self.ledger.borrow().generation;
        Disk::Catalog(CatalogDisk::created(device, self.shards_removed.get(), generation))
    }

    fn configure(&self, machine: &Rc<Machine>) {
        machine.program.replace(Some(Program::Server(self.server_of(machine).into())));
    }

    fn server_of(&self, machine: &Rc<Machine>) -> Server {
        let member = |it: &Rc<Machine>| MemberConfig {
            name: it.name.into(),
            address: it.address().to_string(),
        };
        let shard = (self.shards().into_iter().zip(0..))
            .find(|(members, _)| members.iter().any(|it| Rc::ptr_eq(it, machine)))
            .map(|(members, number)| (ShardId(number), members.iter().map(member).collect()));
        let (role, generation) = (machine.role.expect("a server"), self.ledger.borrow().generation);
        let common = (&self.plan.settings, &self.credentials, generation);
        Server::configure((machine, role), common, &self.roster.borrow(), shard)
    }
}
