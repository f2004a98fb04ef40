//! Tenants and subjects whose names only look right.

use keelhaul_lab::Cluster;

#[test]
fn a_name_with_a_character_that_cannot_be_seen_gets_no_rule_and_no_token() {
    let cluster = Cluster::builder().serve();
    let dir = cluster.dir().to_str().unwrap();
    for name in ["studio\r", "\u{feff}studio", "stu\u{200b}dio", "studio\u{a0}"] {
        for command in [
            &["admin", "quota", name, "--space", "1GiB"][..],
            &["admin", "limit", name, "--streams", "1"],
            &["admin", "expire", "kh://media", "--after", "1d", "--tenant", name],
            &["token", dir, "--admin", "--tenant", name],
            &["token", dir, "--admin", "--subject", name],
        ] {
            let output = cluster.command().args(command).output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success(), "{command:?}");
            assert!(said.contains("did you mean \"studio\""), "{command:?}: {said}");
        }
        // One that an earlier release took can still be lifted.
        cluster.run(&["admin", "quota", name]);
    }
    assert_eq!(cluster.run(&["admin", "policy"]), "");
}
