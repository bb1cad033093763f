# shellcheck shell=sh
# Defines install_tool, which obtains a missing build tool from a package manager of this machine.

# Holds one conda environment for each tool. Removing the directory uninstalls them.
tool_directory=${KEEL_TOOL_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-}/.cache}/keel/tools}

# Prints the arguments that make the package manager $2 install the tool $1, or nothing.
print_packages() {
  case $1:$2 in
    jdk:*mamba | jdk:conda) echo openjdk=25 ;;
    jdk:brew) echo openjdk@25 ;;
    jdk:apt-get) echo openjdk-25-jdk-headless ;;
    jdk:dnf) echo java-25-openjdk-devel ;;
    # The package would otherwise bring a JDK of its own.
    maven:*mamba | maven:conda) echo --no-deps maven ;;
    maven:*) echo maven ;;
    node:*mamba | node:conda) echo nodejs=22 ;;
    node:brew) echo node ;;
    node:*) echo nodejs npm ;;
    chromium:brew) echo --cask chromium ;;
    chromium:apt-get | chromium:dnf) echo chromium ;;
    firefox:brew) echo --cask firefox ;;
    firefox:apt-get) echo firefox-esr ;;
    firefox:dnf) echo firefox ;;
  esac
}

run_as_root() {
  if [ "$(id -u)" -eq 0 ]; then "$@"; else sudo "$@"; fi
}

# Makes $package_manager install the arguments for $tool.
run_package_manager() {
  case $package_manager in
    brew) brew install "$@" ;;
    dnf) run_as_root dnf install -y -q "$@" ;;
    apt-get)
      run_as_root apt-get update -qq &&
        run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq \
          --no-install-recommends "$@"
      ;;
    *)
      "$package_manager" create -y -q -p "$tool_directory/$tool" --override-channels \
        -c conda-forge "$@"
      ;;
  esac
}

# Installs the tool $1, described as $2, until the command $3 succeeds. Package managers that need
# no root come first. Fails if none can, or if KEEL_INSTALL=0.
install_tool() {
  tool=$1
  [ "${KEEL_INSTALL:-1}" != 0 ] || return 1
  for package_manager in micromamba mamba conda brew apt-get dnf; do
    packages=$(print_packages "$tool" "$package_manager")
    if [ -n "$packages" ] && command -v "$package_manager" >/dev/null; then
      echo "keel: $2 is missing; installing \"$packages\" with $package_manager" >&2
      # shellcheck disable=SC2086 # packages is a list of words.
      run_package_manager $packages >&2 && $3 && return
    fi
  done
  return 1
}

# Puts the conda environment of the tool $1 first on PATH; fails if there is none.
use_installed_tool() {
  [ -d "$tool_directory/$1/bin" ] && export PATH="$tool_directory/$1/bin:$PATH"
}
