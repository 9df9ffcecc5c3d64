//! Commands whose standard output or standard error is a full device or a closed pipe.

use std::fs::File;
use std::process::{Command, Stdio};

use crate::signing_fixture::Fixture;

/// Returns a stream on which every write fails with `ENOSPC`.
fn open_full_device() -> Stdio {
    File::options().write(true).open("/dev/full").unwrap().into()
}

/// Returns a stream on which every write fails with `EPIPE`.
fn open_closed_pipe() -> Stdio {
    let (_, writer) = std::io::pipe().unwrap();
    writer.into()
}

const FAILING_STREAMS: [fn() -> Stdio; 2] = [open_full_device, open_closed_pipe];

#[test]
fn failed_command_keeps_its_exit_status_when_the_error_cannot_be_written() {
    let directory = tempfile::tempdir().unwrap();
    for open_stream in FAILING_STREAMS {
        for (arguments, expected_code) in [
            // A node's panic hook turns a panic into SIGABRT.
            ("ledger --config absent.toml", 1),
            ("signer --config absent.toml", 1),
            ("--json ledger --config absent.toml", 1),
            ("--json key list --config absent.toml", 1),
            ("ledger", 2),
            ("no-such-command", 2),
        ] {
            let mut command = Command::new(env!("CARGO_BIN_EXE_leafsign"));
            command.args(arguments.split(' ')).current_dir(&directory).env_clear();
            let status = command.stdout(open_stream()).stderr(open_stream()).status().unwrap();
            assert_eq!(status.code(), Some(expected_code), "`{arguments}`: {status}");
        }
    }
}

#[test]
fn commands_succeed_when_standard_error_fails() {
    let fixture = Fixture::start("h5w4");
    fixture.run_shell("leafsign team create ci; echo a > a; echo b > b");
    for open_stream in FAILING_STREAMS {
        for (script, expected_text) in [
            ("leafsign token create ci", "\n"),
            ("leafsign audit export", "head"),
            ("leafsign audit search --team ci --key key", ""),
            ("leafsign sign --key key a b; rm a.sig b.sig", ""),
        ] {
            let output = fixture.create_shell(script).stderr(open_stream()).output().unwrap();
            assert!(output.status.success(), "`{script}`: {}", output.status);
            assert!(String::from_utf8_lossy(&output.stdout).contains(expected_text), "`{script}`");
        }
    }
}

#[test]
fn commands_exit_with_1_when_standard_output_fails() {
    let fixture = Fixture::start("h5w4");
    for script in [
        "leafsign audit search",
        "leafsign --json audit search",
        "leafsign audit export",
        "leafsign key list",
        "leafsign --json key status key",
        "leafsign completions bash",
    ] {
        let run = |stdout: Stdio| {
            let output = fixture.create_shell(script).stdout(stdout).output().unwrap();
            assert_eq!(output.status.code(), Some(1), "`{script}`: {output:?}");
            String::from_utf8(output.stderr).unwrap()
        };
        let stderr = run(open_full_device());
        assert!(stderr.contains("No space left on device"), "`{script}`: {stderr}");
        assert_eq!(run(open_closed_pipe()), "", "`{script}` reported a closed pipe");
    }
}

#[test]
#[ignore = "needs root, for a loop device"]
fn output_files_survive_a_power_loss() {
    let (fixture, disk) =
        (Fixture::start("h5w4"), leafsign_testkit::loop_disk::LoopDisk::create("defaults"));
    let directory = disk.mount_point.display();
    disk.sync_all();
    fixture.run_shell(&format!(
        "echo a > a; leafsign key public key --output {directory}/key.pub; leafsign sign --key key a --output {directory}/a.sig"
    ));
    disk.cut_power();
    disk.restore_power();
    fixture.run_shell(&format!(
        "leafsign verify --public-key {directory}/key.pub --signature {directory}/a.sig a"
    ));
}

#[test]
fn writes_to_a_directory_that_it_cannot_read() {
    // Root reads every directory unless it drops these capabilities.
    let prefix = match rustix::process::geteuid().is_root() {
        true => "setpriv --bounding-set=-dac_override,-dac_read_search --inh-caps=-all",
        false => "",
    };
    Fixture::start("h5w4").run_shell(&format!(
        "echo a > a; mkdir -m 333 drop; if {prefix} ls drop; then exit 1; fi
        {prefix} leafsign sign --key key a --output drop/a.sig; chmod 755 drop; test -s drop/a.sig"
    ));
}

#[test]
#[cfg(target_os = "linux")]
#[ignore = "needs root, for chown"]
fn sign_spends_no_leaf_on_another_user_s_output_in_a_sticky_directory() {
    let fixture = Fixture::start("h5w4");
    fixture
        .run_shell("echo a > a; mkdir -m 1777 sticky; touch sticky/a.sig; chown -R 65534 sticky");
    let command = "leafsign sign --key key a --output sticky/a.sig";
    let unprivileged = format!("setpriv --bounding-set=-fowner --inh-caps=-all {command}");
    fixture.assert_failure(&unprivileged, 1, "cannot write sticky/a.sig");
    assert_eq!(fixture.get_status().spent, 0);
    // The first command replaces the file with CAP_FOWNER, and the second as its owner.
    fixture
        .run_shell(&format!("{command}; : > sticky/a.sig; {unprivileged}; test -s sticky/a.sig"));
}

/// The dynamic linker of glibc logs the constructors and destructors that it calls.
#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn exits_without_the_destructors_that_race_with_running_threads() {
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_leafsign"));
    let output = command.arg("ledger").env_clear().env("LD_DEBUG", "files").output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(2));
    assert!(log.contains("calling init") && !log.contains("calling fini"), "{log}");
}

#[test]
fn replacing_an_output_does_not_widen_its_mode() {
    assert_replaced_modes(&[("600", "600"), ("640", "640"), ("777", "644")]);
}

#[test]
#[ignore = "needs root, for chown"]
fn replacing_an_output_of_another_group_does_not_widen_its_mode() {
    assert_replaced_modes(&[("640 -g 65534", "600")]);
}

/// Each of `cases` has the options after `install -m` that create the output, and its expected new mode.
fn assert_replaced_modes(cases: &[(&str, &str)]) {
    let fixture = Fixture::start("h5w4");
    for command in ["audit export", "key public key", "sign --key key a"] {
        for &(install_options, expected_mode) in cases {
            let actual_mode = fixture.run_shell(&format!(
                "umask 022; echo a > a; install -m {install_options} /dev/null output
                leafsign {command} --output output >&2; test -s output; stat -c %a output"
            ));
            assert_eq!(actual_mode.trim(), expected_mode, "{command}");
        }
    }
}

#[test]
fn errors_do_not_quote_a_token_that_is_passed_as_another_argument() {
    let fixture = Fixture::start("h5w4");
    let token = fixture.load_config().token;
    let secret = token.strip_prefix("leafsign_").unwrap();
    assert!(fixture.is_successful("leafsign key public key --output key.pub"));
    let leaking_commands = Vec::from_iter(
        [
            "token list $TOKEN",
            "token list $SECRET",
            "token list $SECRET/",
            "token create $TOKEN",
            "token create $SECRET",
            "token revoke $TOKEN admin",
            "token revoke $TOKEN 00aa",
            "key status $TOKEN",
            "key status $SECRET",
            "team status $SECRET",
            "team create team --key $TOKEN",
            "key list $TOKEN",
            "key list --config $TOKEN",
            "audit search --limit $TOKEN",
            "sign --key $TOKEN \"$LEAFSIGN_CONFIG\"",
            "sign --key $SECRET \"$LEAFSIGN_CONFIG\"",
            "sign --key key $TOKEN",
            "verify --public-key key.pub $TOKEN",
            "token revoke $SECRET",
            "key list $SECRET",
            "key list --config=$SECRET",
            "audit search --limit $SECRET",
            "sign --key key $SECRET",
            "verify --public-key key.pub $SECRET",
        ]
        .into_iter()
        .filter(|command| {
            let script = format!("TOKEN={token} SECRET={secret}; leafsign --json {command} >&2");
            fixture.find_error(&script).expect(command).contains(&secret[..16])
        }),
    );
    assert!(leaking_commands.is_empty(), "{leaking_commands:?}");
}

#[test]
fn errors_identify_a_file_whose_name_is_a_digest() {
    let fixture = Fixture::start("h5w4");
    let digest = "0123456789abcdef".repeat(4);
    fixture.run_shell("leafsign key public key --output key.pub");
    let command = format!("leafsign verify --public-key key.pub --signature {digest}.sig {digest}");
    let get_error = || fixture.find_error(&format!("{command} >&2")).expect(&command);
    assert!(get_error().contains("01234567[redacted]"), "{}", get_error());
    fixture.write_file(&digest, "image");
    assert!(get_error().contains(&format!("{digest}.sig")), "{}", get_error());
}
