# Sourced by scripts/test and .ci/run: runs commands as named stages, and prints each one's time.

stage_lines=()
failed_stage_count=0

# Usage: run_stage NAME COMMAND...
# A failure does not stop the caller; see finish_stages. It does stop a COMMAND that is a function.
run_stage() {
    local name=$1 start_time=$SECONDS result=passed status
    shift
    echo "== $name"
    set +e
    (
        set -e
        "$@"
    )
    status=$?
    set -e
    if [ $status != 0 ]; then
        result=FAILED
        failed_stage_count=$((failed_stage_count + 1))
    fi
    stage_lines+=("$(printf '%-6s %5d s  %s' $result $((SECONDS - start_time)) "$name")")
    echo "== ${stage_lines[-1]}"
}

# Prints every stage's time, and exits with 1 if one has failed.
finish_stages() {
    printf '%s\n' '' "${stage_lines[@]}" "$(printf '%-6s %5d s' total $SECONDS)"
    exit $((failed_stage_count > 0))
}

# Ends the script if a stage has failed, for stages that the later ones need.
require_passed_stages() {
    [ $failed_stage_count = 0 ] || finish_stages
}
