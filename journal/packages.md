# Packages

One script makes the tarball and the Debian package from a program that is already built, and the tests install each in a container that boots
its own systemd. They run the install guide's own commands. The Dockerfile was removed, since it had never been built and we had no engine to build it with.

## The problem

Nothing could be installed. The systemd units had passed `systemd-analyze verify`, but had never run, so nobody knew whether a node works inside their
restrictions, comes back after a crash, or stops before its timeout.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| What makes the package | `dpkg-deb` and `dpkg-shlibdeps`, from the tarball's own tree, so the two cannot differ. It takes 13 s. | `cargo-deb` would be one more tool to compile, and makes no tarball. debhelper wants to own the build, so `make test` would need a release build. |
| Where the tests install | An overlay of the test machine's own root, in memory, booted by `systemd-nspawn` with its own network. All four tests take 19 s. | `dpkg --root` runs no unit. `debootstrap` would also prove the `Depends` line, but needs the network on every run; that line comes from `dpkg-shlibdeps`, and is not tested. |
| What an upgrade restarts | Nothing. | Debian's custom is to restart services. A fleet that upgrades at one moment would then restart every catalog member at once. |
| What a purge removes | No data, and not the user. | It may be the last copy. |

The units ran unchanged. `lintian` still objects to the symbols, which we keep for profiles, and to the forms of the copyright file and the changelog, so the package is
fit for your own machines and not for Debian's archive.

The Grafana dashboard stays, though we had no Grafana to open it in. The tests run every one of its queries in a real Prometheus.

## Bundles

A bundle has only its own machine's share of the topology. With the whole of it in each, a thousand bundles would hold a thousand lists of a thousand nodes.
Bundles are copies, made on request, and not links into the folder of keys: `rsync -a` and `tar` copy a link and not what it leads to, and the node would find nothing.

A range is plain substitution in an entry's texts, and all its ranges count up together. We thought of groups of machines with a list of roles, but that needs
rules for naming nodes and for dealing catalog members to shards, and the names are what an operator types afterwards.

## Each bucket's use

Traffic is counted in gateways, and a bucket is named only once a request to it has succeeded. Otherwise a client could fill the table with names that it made up.

What a bucket holds is added up by the audit, which reads every record anyway. A counter in the catalog would be exact and prompt, but every put to a bucket would then write
one more key on its shard, and that key would have to be split when a range moves. The price is that the figure is as old as one pass.

## The example

`examples/transcode` is run from the wheel and the tarball. The plan was to kill a worker and a gateway. But a dead worker publishes nothing, so that test would pass with no
condition on the publishing put at all. It therefore also freezes a worker, and wakes it when its rendition is out. With `if_absent` taken away, the test fails.
