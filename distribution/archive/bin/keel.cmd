@echo off
rem Runs Keel with the Java runtime of this archive. KEEL_JAVA_OPTS adds JVM options.
setlocal EnableDelayedExpansion
set "KEEL_SHELL_COMMAND=!CMDCMDLINE!"
setlocal DisableDelayedExpansion
set "KEEL_LAUNCHER=%~f0"
set "KEEL_APP=%~dp0..\app"
if not defined KEEL_EDITOR_DIRECTORY set "KEEL_EDITOR_DIRECTORY=%KEEL_APP%\editor"
set KEEL_ZSTD=
if exist "%KEEL_APP%\lib\libzstd-jni.dll" set KEEL_ZSTD="-DZstdNativePath=%KEEL_APP%\lib\libzstd-jni.dll"
set KEEL_AOT=
if exist "%KEEL_APP%\keel.aot" set KEEL_AOT="-XX:AOTCache=%KEEL_APP%\keel.aot"
set KEEL_BATCH=
for %%C in (init import export) do if "%~1"=="%%C" set KEEL_BATCH="@%KEEL_APP%\batch.options"
"%~dp0..\runtime\bin\java.exe" "@%KEEL_APP%\jvm.options" %KEEL_BATCH% %KEEL_AOT% %KEEL_ZSTD% %KEEL_JAVA_OPTS% -jar "%KEEL_APP%\lib\keel-cli.jar" %*
exit /b %ERRORLEVEL%
